"""The throughput of `vrlog produce` and `vrlog consume`."""

import subprocess
import time
from pathlib import Path

from suite.cluster import VrlogCluster
from suite.experiment import PARTITION_COUNT, Experiment
from suite.processes import BenchmarkError, pin_command

LINE_COUNT = 2_000_000
KEY_COUNT = 40_000


def measure_line_rate(cluster: VrlogCluster, input_path: Path, expected_output_count: int,
                      *arguments: str) -> float:
    """Returns LINE_COUNT divided by the seconds that the command takes."""
    command = pin_command(cluster.generator_cpus, cluster.system.binary, *arguments,
                          "--bootstrap", cluster.get_addresses())
    output_path = input_path.with_name("output")
    with input_path.open("rb") as input_file, output_path.open("wb") as output_file:
        start_time = time.monotonic()
        status = subprocess.call(command, stdin=input_file, stdout=output_file)
        seconds = time.monotonic() - start_time
    output_count = output_path.read_bytes().count(b"\n")
    output_path.unlink()
    if status != 0 or output_count != expected_output_count:
        raise BenchmarkError(f"{' '.join(command)} exited with status {status} after "
                             f"{output_count} of {expected_output_count} lines")
    return LINE_COUNT / seconds


def measure_commands(experiment: Experiment) -> None:
    """`vrlog produce` and `vrlog consume` on 2 million lines of 100 bytes."""
    with experiment.start_vrlog_cluster(0) as cluster:
        path = cluster.directory / "input"
        with path.open("w") as file:
            file.writelines(f"{index % KEY_COUNT:05}:{index:093}\n" for index in range(LINE_COUNT))
        for topic, commands in (("plain", ("produce", "consume")),
                                ("keyed", ("produce --key-separator=:", "consume --json"))):
            cluster.create_topic(topic, PARTITION_COUNT)
            for command, output_count in zip(commands, (0, LINE_COUNT)):
                rate = measure_line_rate(cluster, path, output_count, *command.split(), topic)
                experiment.record_value(f"{command}: lines/s", rate)
