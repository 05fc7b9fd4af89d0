"""Nodes with thousands of replicas, of which few have traffic."""

import os
import time
from collections.abc import Callable
from dataclasses import replace
from functools import partial

from suite.cluster import NODE_IDS, VrlogCluster
from suite.disruption_cases import (OUTAGE_S, PRIMARY_EVENT, copy_binary, read_new_lines,
                                    upgrade_nodes)
from suite.experiment import MANY_CONNECTIONS, PARTITION_COUNT, Experiment
from suite.many_topics import WARMUP_FACTOR, start_cluster_with_topics
from suite.mock_cluster import MockCluster
from suite.partition_rolls import run_metered_events
from suite.processes import poll_until, read_resident_mib
from suite.server_metrics import MetricsMeter

SMALL_COUNT, LARGE_COUNT = 1200, 10_000
MAX_UPGRADE_STALLS_MS = {SMALL_COUNT: 25, LARGE_COUNT: 50}
MAX_RESTART_STALL_MS = 200
# For librdkafka 2.0.2.
MAX_CRASH_STALL_MS = 400
MIN_RATE_RATIO = 0.4
WIDE_TOPIC_LOAD = {"driver": "rdkafka", "rate": 2000, "producers": 1, "threads": 1, "consumers": 0,
                   "no_verify": "true", "property": "statistics.interval.ms=5000"}


def measure_idle_nodes(experiment: Experiment) -> None:
    """CPU and memory of an idle node with 1,000 and 10,000 replicas."""
    for count in (1000, LARGE_COUNT):
        with start_cluster_with_topics(experiment, count, 1000) as (_, cluster):
            time.sleep(2 * experiment.warmup_s)
            initial_seconds = cluster.read_cpu_seconds()
            time.sleep(experiment.duration_s)
            seconds_per_node = (cluster.read_cpu_seconds() - initial_seconds) / len(NODE_IDS)
            resident_mib = max(map(read_resident_mib, cluster.list_pids()))
        experiment.record_value(f"{count:,}: % of a core",
                                100 * seconds_per_node / experiment.duration_s, ("<=", 2))
        experiment.record_value(f"{count:,}: resident KiB / replica", 1024 * resident_mib / count,
                                ("<=", 20) if count == LARGE_COUNT else None)


def restart_node(cluster: VrlogCluster, partition_count: int, stop_command: str,
                 node_id: int) -> None:
    """Returns when the node has started the views of its share of the partitions."""
    led_groups: set[str] = set()

    def have_primaries_returned() -> bool:
        led_groups.update(group for _, event, group, primary in
                          PRIMARY_EVENT.findall(read_new_lines(log))
                          if event == "view_started" and int(primary) == node_id)
        return len(led_groups) >= partition_count // len(cluster.node_ids)

    cluster.run_dev(cluster.generator_cpus, stop_command, node_id)
    time.sleep(OUTAGE_S)
    with open(cluster.directory / f"node-{node_id}/node.log", "rb") as log:
        log.seek(0, os.SEEK_END)
        cluster.run_dev(cluster.get_node_cpus(node_id), "start", node_id)
        poll_until(have_primaries_returned, f"the primaries of node {node_id} to return")


def measure_disruptions(experiment: Experiment, partition_count: int) -> None:
    binary = copy_binary(experiment)
    with start_cluster_with_topics(experiment, partition_count, is_uneven=True) as (run, cluster):
        restart = partial(restart_node, cluster, partition_count)
        events: dict[str, tuple[Callable[[], None], int]] = {
            **{f"upgrade {node_id}": (partial(upgrade_nodes, binary, cluster, node_id),
                                      MAX_UPGRADE_STALLS_MS[partition_count])
               for node_id in NODE_IDS},
            "stop and start": (partial(restart, "stop", 2), MAX_RESTART_STALL_MS),
            "crash": (partial(restart, "kill", 3), MAX_CRASH_STALL_MS)}
        report = run_metered_events(run, cluster,
                                    {label: action for label, (action, _) in events.items()})
    experiment.record_value("steady p99.9, ms", report["steady"]["append_latency"]["p999_ms"])
    for event in report["events"]:
        label = event["label"]
        experiment.record_value(f"{label}: p99.9, ms", event["append_latency"]["p999_ms"])
        experiment.record_value(f"{label}: longest stall, ms", event["longest_stall_ms"],
                                ("<=", events[label][1]))
        experiment.record_value(f"{label}: errors and retries",
                                event["error_count"] + event["retry_count"])
        experiment.record_value(f"{label}: duration, s", event["end_s"] - event["start_s"])


def measure_small_disruptions(experiment: Experiment) -> None:
    """Upgrades, a restart and a crash under very uneven traffic to 1,200 partitions."""
    measure_disruptions(experiment, SMALL_COUNT)


def measure_large_disruptions(experiment: Experiment) -> None:
    """Upgrades, a restart and a crash under very uneven traffic to 10,000 partitions."""
    measure_disruptions(experiment, LARGE_COUNT)


def measure_wide_capacity(experiment: Experiment) -> None:
    """A closed loop of single records on 1,200 partitions, over the same on 24."""
    rates = {}
    for count in (PARTITION_COUNT, SMALL_COUNT):
        warmup_s = experiment.warmup_s * (WARMUP_FACTOR // 6 if count == SMALL_COUNT else 1)
        with experiment.start_cluster(count) as cluster:
            load = replace(experiment, warmup_s=warmup_s).run_load(
                cluster, **{**MANY_CONNECTIONS, "producers": SMALL_COUNT, "in_flight": 5})
        rates[count] = load.rate
        experiment.record_value(f"{count:,}: appends/s", load.rate)
        experiment.record_value(f"{count:,}: CPU for each append, us",
                                1e6 * load.busy_core_count / load.rate)
    experiment.record_value("ratio", rates[SMALL_COUNT] / rates[PARTITION_COUNT],
                            (">=", MIN_RATE_RATIO))


def measure_client_share(experiment: Experiment) -> None:
    """One librdkafka producer of 1,000 and 10,000 partitions, also against mock brokers."""
    mock = replace(experiment, system=replace(experiment.system, cluster_class=MockCluster))
    for count in (1000, LARGE_COUNT):
        for name, run in (("mock", mock), ("vrlog", experiment)):
            prefix = f"{count:,}, {name}: "
            with run.start_cluster(count) as cluster:
                meter = MetricsMeter(cluster) if isinstance(cluster, VrlogCluster) else None
                load = run.run_load(cluster, **WIDE_TOPIC_LOAD)
                if meter is not None:
                    meter.measure_delta().record_histograms(experiment, prefix)
            experiment.record_value(prefix + "p50, ms", load.get_latency_ms(50))
            experiment.record_value(prefix + "p99, ms", load.get_latency_ms())
