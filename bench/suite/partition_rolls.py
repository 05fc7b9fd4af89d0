"""Rolls while thousands of partitions receive appends."""

from functools import partial

from suite.cluster import NODE_IDS
from suite.disruption_cases import (SHORT_RECOVERY_S, copy_binary, record_impact, run_events,
                                    upgrade_nodes)
from suite.experiment import FLEET_LOAD, Experiment

# Three librdkafka producers of all partitions can be limited by their own CPU. The native driver
# has the fleet's shape: many producers of a few partitions each.
LOADS: list[tuple[int, str, dict[str, int]]] = [
    (1200, "rdkafka", {}),
    (1200, "kafka", {"producers": 1200, "partitions_per_producer": 1}),
    (10_000, "kafka", {"producers": 2000, "partitions_per_producer": 5})]
LIMITS = {1200: {"errors and retries": 0, "p99.9, ms": 25, "longest stall, ms": 25},
          10_000: {"errors and retries": 0, "longest stall, ms": 100}}
MAX_ROLL_DURATION_S = 20


def measure_partition_rolls(experiment: Experiment) -> None:
    """An upgrade of each node at 7,500 appends/s to 1,200 and 10,000 partitions."""
    binary = copy_binary(experiment)
    for count, driver, flags in LOADS:
        prefix = f"{count:,} ({driver} driver): "
        with experiment.start_vrlog_cluster(count, shard_count=1) as cluster:
            upgrades = {f"upgrade node {node_id}": partial(upgrade_nodes, binary, cluster, node_id)
                        for node_id in NODE_IDS}
            report = run_events(experiment, cluster, upgrades, SHORT_RECOVERY_S, driver=driver,
                                rate=FLEET_LOAD["rate"], **flags)
        record_impact(experiment, report, LIMITS[count], prefix)
        duration_s = sum(event["end_s"] - event["start_s"] for event in report["events"])
        experiment.record_value(prefix + "duration, s", duration_s, ("<=", MAX_ROLL_DURATION_S))
