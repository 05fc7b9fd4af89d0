"""When views change, according to the nodes' logs."""

import os
import signal
import time
from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager
from functools import partial

from harness.cluster import Cluster
from harness.faults import network
from harness.faults.namespaces import enter_network_namespace
from suite.cluster import CONTROL_GROUP, NODE_IDS, TOPIC, VrlogCluster
from suite.disruption_cases import PEAK_LOAD, copy_binary, upgrade_nodes
from suite.experiment import LARGE_BATCHES, MANY_CONNECTIONS, PARTITION_COUNT, Experiment
from suite.processes import capture_output, pin_command, poll_until
from suite.storage_cases import move_to_loop_disk

FAILED_NODE_ID = 1
SILENT_FAILURE_MAX_MS = 750


def list_views(cluster: VrlogCluster) -> list[tuple[float, int, int]]:
    """Like list_led_views, with partition indexes and without the control group."""
    return [(start_time, int(group.split("-")[1]), primary)
            for start_time, group, primary in cluster.list_led_views() if group != CONTROL_GROUP]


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


def time_new_view(experiment: Experiment, cluster: VrlogCluster, label: str, max_ms: int,
                  fault: AbstractContextManager[None]) -> None:
    """fault disables FAILED_NODE_ID while it is entered."""
    def inject_fault() -> None:
        poll_until(lambda: len(list_led_groups(cluster, FAILED_NODE_ID)) * len(NODE_IDS)
                   == PARTITION_COUNT, "balanced primaries")
        groups = list_led_groups(cluster, FAILED_NODE_ID)
        fault_time = time.time()
        with fault:
            seconds = wait_for_views(cluster, groups, set(NODE_IDS) - {FAILED_NODE_ID}, fault_time)
        experiment.record_value(f"after {label}, ms", 1000 * seconds, ("<=", max_ms))

    experiment.run_load(cluster, inject_fault, **PEAK_LOAD)


@contextmanager
def signal_node(cluster: VrlogCluster, signal_number: signal.Signals) -> Iterator[None]:
    try:
        os.kill(cluster.list_pids()[FAILED_NODE_ID - 1], signal_number)
        yield
    finally:
        cluster.run_dev(cluster.generator_cpus, "kill", FAILED_NODE_ID)


def measure_new_view(experiment: Experiment) -> None:
    """The time to a new view of all of a node's groups after SIGKILL and after SIGSTOP."""
    for signal_number, max_ms in ((signal.SIGKILL, 50), (signal.SIGSTOP, SILENT_FAILURE_MAX_MS)):
        with experiment.start_vrlog_cluster() as cluster:
            time_new_view(experiment, cluster, signal_number.name, max_ms,
                          signal_node(cluster, signal_number))


def measure_silent_failures(experiment: Experiment) -> None:
    """The time to a new view after a node loses its peers or its disk stalls. It needs root."""
    with enter_network_namespace(), experiment.start_vrlog_cluster() as cluster:
        # The packet filter identifies a node by its group ID.
        network.mark_connections(NODE_IDS)
        for node_id in NODE_IDS:
            cluster.run_dev(cluster.generator_cpus, "stop", node_id)
            capture_output(*pin_command(
                cluster.get_node_cpus(node_id), "setpriv", "--keep-groups",
                f"--regid={network.BASE_GROUP_ID + node_id}", cluster.system.binary, "dev", "start",
                "--dir", cluster.directory, node_id))
        links = network.add_reverse_links(network.make_links([FAILED_NODE_ID], NODE_IDS))
        time_new_view(experiment, cluster, "the loss of all peer packets", SILENT_FAILURE_MAX_MS,
                      network.drop_packets(Cluster(cluster.directory, cluster.base_port), links))
    with (experiment.start_vrlog_cluster() as cluster,
          move_to_loop_disk(cluster, FAILED_NODE_ID) as disk):
        time_new_view(experiment, cluster, "a disk stall", SILENT_FAILURE_MAX_MS,
                      disk.block_writes())


def measure_slot(experiment: Experiment) -> None:
    """One node's upgrade, from its drain until its primaries have returned."""
    def time_upgrade(node_id: int, label: str) -> None:
        upgrade_nodes(binary, cluster, node_id)
        end_time = time.time()
        drain_time, = (step_time for step_time, fields
                       in cluster.read_log_events(node_id, "upgrade_progress")
                       if fields["step"] == "handing over primaries")
        experiment.record_value(label, end_time - drain_time, ("<=", 3))

    binary = copy_binary(experiment)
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
        cluster.run_admin("topic", "alter", TOPIC, "--config", "retention.bytes=100MB", "--force")
        for name, flags in (("single", MANY_CONNECTIONS), ("batched", LARGE_BATCHES)):
            initial_count = count_view_changes()
            load = experiment.run_load(cluster, allow_retention="true",
                                       history=cluster.directory / f"{name}.history", **flags)
            experiment.record_value(f"{name}: appends/s", load.rate)
            experiment.record_value(f"{name}: view changes", count_view_changes() - initial_count,
                                    ("<=", 0))
