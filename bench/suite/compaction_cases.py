"""Cases about log compaction."""

import itertools
import os
import random
import shlex
import subprocess
import time
from collections.abc import Iterable, Iterator
from functools import partial
from pathlib import Path

from suite.cluster import VrlogCluster
from suite.disruption_cases import (ROLL_LIMITS, SHORT_RECOVERY_S, copy_binary, record_impact,
                                    run_events, upgrade_nodes)
from suite.experiment import Experiment
from suite.processes import (BenchmarkError, capture_output, measure_seconds, poll_until,
                             read_cpu_seconds, read_resident_mib)
from suite.server_metrics import MetricsMeter

TABLE = "table"
# The keys of each second of --duration in the larger run: 100 million for 10 s.
KEYS_PER_SECOND = 10_000_000


def alter_table(cluster: VrlogCluster, *settings: str) -> None:
    cluster.run_admin("topic", "alter", TABLE, "--force", *(f"--config={s}" for s in settings))


def make_client_command(cluster: VrlogCluster, command: str) -> list[str]:
    return [str(cluster.system.binary), command, TABLE, "--key-separator=:",
            "--bootstrap", cluster.get_addresses()]


def run_pipeline(pipeline: str) -> str:
    return capture_output("bash", "-o", "pipefail", "-c", pipeline)


def write_keys(cluster: VrlogCluster, key_count: int, value: str) -> None:
    """Appends one record for each of key_count keys of 12 bytes to TABLE."""
    produce = shlex.join(make_client_command(cluster, "produce"))
    run_pipeline(f"seq {10**11} {10**11 + key_count - 1} | sed 's/$/:{value}/' | {produce}")


def write_updates(cluster: VrlogCluster, key_groups: Iterable[list[int]], size: int) -> int:
    """Appends a value of size random hexadecimal digits for each key. Returns the distinct keys."""
    distinct_keys: set[int] = set()
    with subprocess.Popen(make_client_command(cluster, "produce"), stdin=subprocess.PIPE,
                          text=True) as producer:
        assert producer.stdin is not None
        for keys in key_groups:
            producer.stdin.writelines(f"{key:012}:{os.urandom(size // 2).hex()}\n" for key in keys)
            producer.stdin.flush()
            distinct_keys.update(keys)
    if producer.returncode != 0:
        raise BenchmarkError(f"vrlog produce exited with status {producer.returncode}")
    return len(distinct_keys)


def check_record_count(cluster: VrlogCluster, key_count: int) -> None:
    """Only the last batch can hold a key twice."""
    count = int(run_pipeline(shlex.join(make_client_command(cluster, "consume")) + " | wc -l"))
    if not key_count <= count <= key_count * 1.01 + 100:
        raise BenchmarkError(f"compaction has left {count} records of key_count={key_count}")


def compact_table(cluster: VrlogCluster) -> int:
    """Returns the bytes that the first pass has examined."""
    meter = MetricsMeter(cluster)
    alter_table(cluster, "cleanup.policy=compact", "max.compaction.lag.ms=1")
    poll_until(lambda: meter.measure_delta().samples["vrlog_compaction_passes_total"],
               "a compaction pass", 1800)
    return meter.measure_delta().samples["vrlog_compaction_input_bytes_total"]


def measure_segment_bytes(directory: Path) -> int:
    lines = capture_output("find", directory, "-ignore_readdir_race", "-path", "*/16-*/segments/*",
                           "-printf", "%s\n").split()
    return sum(map(int, lines))


def measure_throughput(experiment: Experiment) -> None:
    """Compaction's input for each CPU second of one node, with two updates of a key on average."""
    for size in (100, 1000):
        group_count = 100_000 * experiment.duration_s // size
        keys = range(group_count * 500)
        with experiment.start_vrlog_cluster(0, node_count=1) as cluster:
            cluster.run_admin("topic", "create", TABLE, "--replicas", 1)
            key_count = write_updates(
                cluster, (random.choices(keys, k=1000) for _ in range(group_count)), size)
            initial_seconds = cluster.read_cpu_seconds()
            input_size = compact_table(cluster)
            cpu_seconds = cluster.read_cpu_seconds() - initial_seconds
            check_record_count(cluster, key_count)
        experiment.record_value(f"{size} B: MB/s for each core", input_size / cpu_seconds / 1e6,
                                (">=", 200))


def measure_key_counts(experiment: Experiment) -> None:
    """Time and memory of a pass over one partition with 10 and 100 million distinct keys."""
    microseconds = []
    for divisor in (10, 1):
        key_count = KEYS_PER_SECOND * experiment.duration_s // divisor
        label = f"{key_count // 10**6} M keys"
        with experiment.start_vrlog_cluster(0, node_count=1) as cluster:
            cluster.run_admin("topic", "create", TABLE, "--replicas", 1)
            write_keys(cluster, key_count, "value")
            pid, = cluster.list_pids()
            # This resets the peak of the resident size.
            Path(f"/proc/{pid}/clear_refs").write_text("5")
            initial_mib, initial_seconds = read_resident_mib(pid), read_cpu_seconds(pid)
            seconds = measure_seconds(partial(compact_table, cluster))
            microseconds.append(1e6 * (read_cpu_seconds(pid) - initial_seconds) / key_count)
            experiment.record_value(f"{label}: pass, s", seconds)
            experiment.record_value(f"{label}: CPU µs for each key", microseconds[-1])
            experiment.record_value(f"{label}: added MiB",
                                    cluster.read_peak_resident_mib() - initial_mib, ("<=", 256))
    experiment.record_value("CPU time for each key, larger / smaller run",
                            microseconds[1] / microseconds[0], ("<=", 1.5))


def measure_space(experiment: Experiment) -> None:
    """Stored bytes over live bytes under steady Zipf updates, with the default settings."""
    keys = range(50_000)
    weights = list(itertools.accumulate((key + 1) ** -0.99 for key in keys))
    sizes = []
    with experiment.start_vrlog_cluster(0) as cluster:
        directory = cluster.get_data_directory(1)
        cluster.run_admin("topic", "create", TABLE, "--config=cleanup.policy=compact")

        def generate_key_groups() -> Iterator[list[int]]:
            yield list(keys)
            for _ in range(60 * experiment.duration_s):
                yield random.choices(keys, cum_weights=weights, k=1000)
                sizes.append(measure_segment_bytes(directory))
                time.sleep(0.1)

        write_updates(cluster, generate_key_groups(), 1000)
        alter_table(cluster, "max.compaction.lag.ms=1")
        time.sleep(experiment.duration_s)
        check_record_count(cluster, len(keys))
        live_size = measure_segment_bytes(directory)
    experiment.record_value("live MB", live_size / 1e6)
    experiment.record_value("mean stored / live", sum(sizes) / len(sizes) / live_size, ("<=", 2))
    experiment.record_value("peak stored / live", max(sizes) / live_size, ("<=", 2))


def measure_interference(experiment: Experiment) -> None:
    """Appends beside a compaction pass, and through a roll during which passes run."""
    binary = copy_binary(experiment)
    with experiment.start_vrlog_cluster() as cluster:
        cluster.run_admin("topic", "create", TABLE)
        for value in ("old", "new"):
            write_keys(cluster, KEYS_PER_SECOND * experiment.duration_s // 20, value * 30)
        report = run_events(experiment, cluster,
                            {"compaction": partial(compact_table, cluster)},
                            SHORT_RECOVERY_S)
        record_impact(experiment, report, {"errors and retries": 0, "p99 / steady p99": 1.5},
                      "pass: ")

        def upgrade_during_pass(node_id: int) -> None:
            write_keys(cluster, 1, "update")
            time.sleep(1)
            upgrade_nodes(binary, cluster, node_id)

        report = run_events(experiment, cluster, {
            f"upgrade node {node_id}": partial(upgrade_during_pass, node_id)
            for node_id in (1, 2, 3)}, SHORT_RECOVERY_S)
        record_impact(experiment, report, ROLL_LIMITS, "roll: ")
