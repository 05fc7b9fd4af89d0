"""The throughput and the lag of `vrlog mirror` between two clusters."""

import json
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import replace

from suite.cluster import TOPIC, VrlogCluster
from suite.experiment import FLEET_LOAD, LARGE_BATCHES, Experiment
from suite.lookup_cases import record_latencies
from suite.processes import BenchmarkError, capture_output, pin_command

STORED_RECORDS_PER_SECOND = 500_000


@contextmanager
def start_target(source: VrlogCluster) -> Iterator[VrlogCluster]:
    """Starts a second cluster on the next ports and CPUs."""
    target = VrlogCluster(source.system, source.directory / "target",
                          source.get_client_port(len(source.node_ids) + 1), source.cpus_per_node)
    target.cpus = source.generator_cpus
    try:
        target.start_nodes()
        yield target
    finally:
        target.stop_nodes()


@contextmanager
def start_process(command: list[str]) -> Iterator[Iterator[str]]:
    """Yields the lines of the command's output."""
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            assert process.stdout
            yield process.stdout
        finally:
            process.kill()


def make_mirror_command(source: VrlogCluster, target: VrlogCluster, *arguments: str) -> list[str]:
    return pin_command(target.generator_cpus, source.system.binary, "mirror", "--json", *arguments,
                       "--from", source.get_addresses(), "--bootstrap", target.get_addresses(),
                       "--admin", target.get_addresses(2))


def measure_mirror_throughput(experiment: Experiment) -> None:
    """`vrlog mirror` on stored records of 100 bytes, from its start to its exit."""
    with experiment.start_vrlog_cluster(0) as source, start_target(source) as target:
        for partition_count in (24, 1):
            source.create_topic(topic := f"{TOPIC}-{partition_count}", partition_count)
            load = replace(experiment, warmup_s=0).run_load(
                source, topic=topic, rate=STORED_RECORDS_PER_SECOND, **LARGE_BATCHES)
            start_time = time.monotonic()
            output = capture_output(*make_mirror_command(source, target, "--topic", topic))
            seconds = time.monotonic() - start_time
            count = json.loads(output)["copied_record_count"]
            if count != (expected_count := load.report["check"]["acknowledged_count"]):
                raise BenchmarkError(f"the mirror copied {count} of {expected_count} records")
            experiment.record_value(f"{partition_count} partitions: records/s", count / seconds,
                                    (">=", 1_000_000))


def measure_mirror_lag(experiment: Experiment) -> None:
    """The time from an append in the source until a consumer of the target has the record."""
    lags_ms: list[float] = []

    def collect_lags() -> None:
        end_time = time.time() + experiment.duration_s
        with start_process(["kcat", "-Cqu", "-b", target.get_addresses(), "-t", TOPIC, "-o", "end",
                            "-X", "fetch.wait.max.ms=10", "-f", r"%T\n"]) as timestamps:
            for timestamp in timestamps:
                lags_ms.append(1000 * time.time() - int(timestamp))
                if time.time() > end_time:
                    return
        raise BenchmarkError("kcat exited")

    with experiment.start_vrlog_cluster() as source, start_target(source) as target:
        source.run_admin("topic", "alter", TOPIC, "--config=message.timestamp.type=LogAppendTime")
        command = make_mirror_command(source, target, "--topic", TOPIC, "--follow")
        with start_process(command) as reports:
            if not any(json.loads(report)["lag"] == 0 for report in reports):
                raise BenchmarkError(f"{' '.join(command)} exited")
            experiment.run_load(source, collect_lags, **FLEET_LOAD)
    record_latencies(experiment, "lag", lags_ms, ("<=", 100))
    experiment.record_value("lag: max, ms", max(lags_ms))
