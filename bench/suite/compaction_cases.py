"""Cases about log compaction."""

import shlex
import time
from functools import partial
from pathlib import Path

from suite.cluster import TOPIC, VrlogCluster
from suite.disruption_cases import (ROLL_LIMITS, SHORT_RECOVERY_S, copy_binary, record_impact,
                                    run_events, upgrade_nodes)
from suite.experiment import LARGE_BATCHES, Experiment
from suite.processes import (capture_output, measure_seconds, poll_until, read_cpu_seconds,
                             read_resident_mib)
from suite.server_metrics import MetricsMeter

TABLE = "table"
# The keys of each second of --duration in the larger run: 100 million for 10 s.
KEYS_PER_SECOND = 10_000_000


def alter_topic(cluster: VrlogCluster, topic: str, *settings: str) -> None:
    cluster.run_admin("topic", "alter", topic, "--force", *(f"--config={s}" for s in settings))


def write_keys(cluster: VrlogCluster, key_count: int, value: str) -> None:
    """Appends one record for each of key_count keys of 12 bytes to TABLE."""
    produce = shlex.join([str(cluster.system.binary), "produce", TABLE, "--key-separator=:",
                          "--bootstrap", cluster.get_addresses()])
    capture_output("bash", "-o", "pipefail", "-c",
                   f"seq {10**11} {10**11 + key_count - 1} | sed 's/$/:{value}/' | {produce}")


def count_passes(meter: MetricsMeter, partition_count: int = 1) -> float:
    delta = meter.measure_delta()
    return delta.get_count_per_node("compaction_passes") * delta.node_count / partition_count


def compact_topic(cluster: VrlogCluster, topic: str, partition_count: int = 1) -> float:
    """Returns the bytes that the first passes have examined."""
    meter = MetricsMeter(cluster)
    alter_topic(cluster, topic, "cleanup.policy=compact", "max.compaction.lag.ms=1")
    poll_until(lambda: count_passes(meter, partition_count) >= 1, "a compaction pass", 1800)
    return meter.measure_delta().samples["vrlog_compaction_input_bytes_total"]


def measure_segment_bytes(directory: Path) -> int:
    lines = capture_output("find", directory, "-ignore_readdir_race", "-path", "*/16-*/segments/*",
                           "-printf", "%s\n").split()
    return sum(map(int, lines))


def measure_throughput(experiment: Experiment) -> None:
    """Compaction's input for each CPU second of one node, with 4 and with 40 updates of a key."""
    for label, size, rate in (("100 B", 100, 400_000), ("1 kB", 1000, 100_000)):
        with experiment.start_vrlog_cluster(0, node_count=1) as cluster:
            cluster.run_admin("topic", "create", TOPIC, "--replicas", 1)
            key_count = rate * experiment.duration_s // (4 if size == 100 else 40)
            experiment.run_load(cluster, rate=rate, record_size=size, keys=key_count, zipf=0,
                                drain_timeout="10m", **LARGE_BATCHES)
            initial_seconds = cluster.read_cpu_seconds()
            input_size = compact_topic(cluster, TOPIC)
            cpu_seconds = cluster.read_cpu_seconds() - initial_seconds
            experiment.record_value(f"{label}: MB/s for each core", input_size / cpu_seconds / 1e6,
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
            seconds = measure_seconds(partial(compact_topic, cluster, TABLE))
            microseconds.append(1e6 * (read_cpu_seconds(pid) - initial_seconds) / key_count)
            experiment.record_value(f"{label}: pass, s", seconds)
            experiment.record_value(f"{label}: CPU µs for each key", microseconds[-1])
            experiment.record_value(f"{label}: added MiB",
                                    cluster.read_peak_resident_mib() - initial_mib, ("<=", 256))
    experiment.record_value("CPU time for each key, larger / smaller run",
                            microseconds[1] / microseconds[0], ("<=", 1.5))


def measure_space(experiment: Experiment) -> None:
    """Stored bytes over live bytes under steady Zipf updates, with the default settings."""
    with experiment.start_vrlog_cluster(1) as cluster:
        directory = cluster.get_data_directory(1)
        flags = {"rate": 20_000, "record_size": 1000, "keys": 200_000, "zipf": 0.8, **LARGE_BATCHES}
        # The lag keeps compaction behind the consumer that checks every record.
        alter_topic(cluster, TOPIC, "cleanup.policy=compact", "min.compaction.lag.ms=1000")
        sizes = []

        def sample_sizes() -> None:
            time.sleep(4 * experiment.duration_s)
            for _ in range(20 * experiment.duration_s):
                sizes.append(measure_segment_bytes(directory))
                time.sleep(0.1)

        experiment.run_load(cluster, sample_sizes, **flags)
        alter_topic(cluster, TOPIC, "min.compaction.lag.ms=0", "max.compaction.lag.ms=1")
        time.sleep(experiment.duration_s)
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
                            {"compaction": partial(compact_topic, cluster, TABLE)},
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
