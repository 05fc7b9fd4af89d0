"""When views change, according to the nodes' logs."""

import os
import signal
import time
from functools import partial

from suite.cluster import NODE_IDS, TOPIC, VrlogCluster
from suite.disruption_cases import PEAK_LOAD, prepare_upgrade
from suite.experiment import LARGE_BATCHES, MANY_CONNECTIONS, Experiment
from suite.processes import poll_until

CONTROL_GROUP = "0-0"


def list_views(cluster: VrlogCluster) -> list[tuple[float, int, int]]:
    """Returns the Unix time, partition and primary of each view that its primary started."""
    return sorted((start_time, int(fields["group"].split("-")[1]), node_id)
                  for node_id in cluster.node_ids
                  for start_time, fields in cluster.read_log_events(node_id, "view_started")
                  if fields["primary"] == str(node_id) and fields["group"] != CONTROL_GROUP)


def list_led_groups(cluster: VrlogCluster, node_id: int) -> set[int]:
    return {partition["partition"] for partition in cluster.list_partitions()
            if partition["leader"] == node_id}


def wait_for_views(cluster: VrlogCluster, groups: set[int], primaries: set[int],
                   initial_time: float) -> float:
    """Returns the seconds from initial_time until each group has had a view of one of primaries."""
    def find_first_views() -> dict[int, float]:
        return {group: start_time for start_time, group, primary in reversed(list_views(cluster))
                if start_time > initial_time and group in groups and primary in primaries}

    poll_until(lambda: find_first_views().keys() == groups, f"views of primaries={primaries}")
    return max(find_first_views().values()) - initial_time


def measure_new_view(experiment: Experiment) -> None:
    """The time to a new view of all of a node's groups after SIGKILL and after SIGSTOP."""
    def signal_node(node_id: int, signal_number: signal.Signals, max_ms: int) -> None:
        groups = list_led_groups(cluster, node_id)
        pid = cluster.list_pids()[node_id - 1]
        signal_time = time.time()
        try:
            os.kill(pid, signal_number)
            seconds = wait_for_views(cluster, groups, set(NODE_IDS) - {node_id}, signal_time)
        finally:
            cluster.run_dev(cluster.generator_cpus, "kill", node_id)
        experiment.record_value(f"after {signal_number.name}, ms", 1000 * seconds, ("<=", max_ms))

    for signal_number, max_ms in ((signal.SIGKILL, 50), (signal.SIGSTOP, 750)):
        with experiment.start_vrlog_cluster() as cluster:
            experiment.run_load(cluster, partial(signal_node, 1, signal_number, max_ms),
                                **PEAK_LOAD)


def measure_slot(experiment: Experiment) -> None:
    """One node's upgrade, from its drain until its primaries have returned."""
    def time_upgrade(node_id: int, label: str) -> None:
        groups = list_led_groups(cluster, node_id)
        upgrade_node(cluster, node_id)
        command_end_time = time.time()
        drain_time, = (step_time for step_time, fields
                       in cluster.read_log_events(node_id, "upgrade_progress")
                       if fields["step"] == "handing over primaries")
        seconds = wait_for_views(cluster, groups, {node_id}, drain_time)
        experiment.record_value(label, max(seconds, command_end_time - drain_time), ("<=", 3))

    upgrade_node = prepare_upgrade(experiment)
    with experiment.start_vrlog_cluster() as cluster:
        experiment.run_load(cluster, partial(time_upgrade, 1, "new cluster, s"), **PEAK_LOAD)
        experiment.store_data(cluster, 250)
        label = f"{250 * experiment.duration_s:,} MB retained, s"
        experiment.run_load(cluster, partial(time_upgrade, 2, label), **PEAK_LOAD)


def measure_stability(experiment: Experiment) -> None:
    """View changes at the single-record capacity and at the batched capacity."""
    def count_view_changes() -> int:
        return len({(fields["group"], fields["view"]) for node_id in NODE_IDS
                    for _, fields in cluster.read_log_events(node_id, "view_change_started")})

    with experiment.start_vrlog_cluster() as cluster:
        cluster.run_admin("topic", "alter", TOPIC, "--config", "retention.bytes=100MB")
        for name, flags in (("single", MANY_CONNECTIONS), ("batched", LARGE_BATCHES)):
            initial_count = count_view_changes()
            load = experiment.run_load(cluster, allow_retention="true",
                                       history=cluster.directory / f"{name}.history", **flags)
            experiment.record_value(f"{name}: appends/s", load.rate)
            experiment.record_value(f"{name}: view changes", count_view_changes() - initial_count,
                                    ("<=", 0))
