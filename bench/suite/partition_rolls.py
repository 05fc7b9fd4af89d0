"""Rolls while thousands of partitions receive appends."""

from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager
from functools import partial
from typing import Any

from suite.cluster import NODE_IDS, VrlogCluster
from suite.disruption_cases import (SHORT_RECOVERY_S, copy_binary, record_impact, run_events,
                                    upgrade_nodes)
from suite.experiment import Experiment
from suite.many_topics import TOPIC_PARTITION_COUNT, start_cluster_with_topics
from suite.server_metrics import MetricsMeter

# The partitions in all, and in each topic.
SHAPES = [(1200, 1200), (1200, TOPIC_PARTITION_COUNT), (10_000, TOPIC_PARTITION_COUNT)]
LIMITS = {1200: {"errors and retries": 0, "p99.9, ms": 25, "longest stall, ms": 25},
          10_000: {"errors and retries": 0, "longest stall, ms": 50}}
MAX_ROLL_DURATION_S = 20


def run_metered_events(experiment: Experiment, cluster: VrlogCluster,
                       actions: Mapping[str, Callable[[], object]], prefix: str = "") -> Any:
    """Like run_events, and records the nodes' own measurements of each event."""
    @contextmanager
    def meter_event(label: str) -> Iterator[None]:
        meter = MetricsMeter(cluster)
        yield
        delta = meter.measure_delta()
        delta.record_histograms(experiment, f"{prefix}{label}: ")
        delta.record_rates(experiment, f"{prefix}{label}: ", ["segment writes/s"])

    return run_events(experiment, cluster, actions, SHORT_RECOVERY_S, meter_event)


def measure_partition_rolls(experiment: Experiment) -> None:
    """An upgrade of all nodes at 7,500 appends/s to 1,200 and 10,000 partitions."""
    binary = copy_binary(experiment)
    for count, topic_partition_count in SHAPES:
        prefix = f"{count:,} in topics of {topic_partition_count:,}: "
        with start_cluster_with_topics(experiment, count, topic_partition_count) as (run, cluster):
            upgrades = {"upgrade all nodes": partial(upgrade_nodes, binary, cluster, *NODE_IDS)}
            report = run_metered_events(run, cluster, upgrades, prefix)
        record_impact(experiment, report, LIMITS[count], prefix)
        event, = report["events"]
        duration_s = event["end_s"] - event["start_s"]
        experiment.record_value(prefix + "duration, s", duration_s, ("<=", MAX_ROLL_DURATION_S))
