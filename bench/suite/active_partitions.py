"""Steady latency while thousands of partitions receive appends."""

import time
from functools import partial

from suite.cluster import VrlogCluster
from suite.experiment import Experiment
from suite.many_topics import start_cluster_with_topics
from suite.processes import BenchmarkError
from suite.server_metrics import MetricsMeter

PARTITION_COUNTS = (1200, 10_000)
WAL_SIZE = 128 << 20
MAX_P99_MS = 5
LAP_TIMEOUT_S = 300


def run_two_wal_laps(experiment: Experiment, cluster: VrlogCluster, prefix: str) -> None:
    meter = MetricsMeter(cluster)
    time.sleep(experiment.duration_s)
    while (delta := meter.measure_delta()).get_count_per_node("wal_written_bytes") < 2 * WAL_SIZE:
        if delta.duration_s > experiment.duration_s + LAP_TIMEOUT_S:
            raise BenchmarkError(f"two WAL laps took more than timeout={LAP_TIMEOUT_S} s")
        time.sleep(10)
    delta.record_rates(experiment, prefix)
    delta.record_histograms(experiment, prefix)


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
