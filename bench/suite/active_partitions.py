"""Steady latency while thousands of partitions receive appends."""

import time
from collections import Counter
from functools import partial

from harness.admin_http import read_metrics
from suite.cluster import VrlogCluster
from suite.experiment import Experiment
from suite.many_topics import start_cluster_with_topics
from suite.processes import BenchmarkError

PARTITION_COUNTS = (1200, 10_000)
WAL_SIZE = 128 << 20
MAX_P99_MS = 5
LAP_TIMEOUT_S = 300
RATE_METRICS = {"checkpoints/s": "checkpoints", "checkpoint log syncs/s": "checkpoint_log_syncs",
                "segment syncs/s": "segment_syncs"}


def read_counters(cluster: VrlogCluster) -> Counter[str]:
    """Returns the counters of node 1, each as the sum over its shards."""
    address = cluster.get_addresses(2).split(",")[0]
    counters: Counter[str] = Counter()
    for sample, value in read_metrics(address).items():
        if (name := sample.split("{")[0]).endswith("_total"):
            counters[name.removeprefix("vrlog_").removesuffix("_total")] += int(value)
    return counters


def run_two_wal_laps(experiment: Experiment, cluster: VrlogCluster, prefix: str) -> None:
    start_time, initial = time.monotonic(), read_counters(cluster)
    time.sleep(experiment.duration_s)
    while (counts := read_counters(cluster) - initial)["wal_written_bytes"] < 2 * WAL_SIZE:
        if time.monotonic() - start_time > experiment.duration_s + LAP_TIMEOUT_S:
            raise BenchmarkError(f"two WAL laps took more than timeout={LAP_TIMEOUT_S} s")
        time.sleep(10)
    for label, name in RATE_METRICS.items():
        if name in initial:
            experiment.record_value(prefix + label, counts[name] / (time.monotonic() - start_time))


def measure_active_partitions(experiment: Experiment) -> None:
    """7,500 appends/s through librdkafka to 1,200 and 10,000 partitions, for two WAL laps."""
    for count in PARTITION_COUNTS:
        prefix = f"{count:,}: "
        with start_cluster_with_topics(experiment, count, wal_size=WAL_SIZE) as (run, cluster):
            load = run.run_load(cluster, partial(run_two_wal_laps, experiment, cluster, prefix))
        experiment.record_value(prefix + "p50, ms", load.get_latency_ms(50))
        experiment.record_value(prefix + "p99, ms", load.get_latency_ms(), ("<=", MAX_P99_MS))
        experiment.record_value(prefix + "CPU for each append, us",
                                1e6 * load.busy_core_count / load.rate)
