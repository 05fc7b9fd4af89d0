"""Killed, paused and powered-off nodes under load."""

import random
import shutil
import time

import pytest
from kafka.protocol.fetch import FetchRequest

from harness.commands import wait_until
from harness.faults import damage, node_faults
from harness.faults.loop_disk import DISK_SIZE
from harness.faults.produce_connection import KafkaConnection
from harness.faults.workload import Workload


@pytest.mark.parametrize("replica_count", [3, 5])
def test_majority_serves_while_primary_is_killed_or_paused(start_fault_cluster, replica_count):
    cluster = start_fault_cluster(replica_count, replica_count=replica_count)
    with Workload(cluster) as workload:
        for inject_fault in (node_faults.kill_nodes, node_faults.pause_nodes) * 2:
            primary = cluster.get_primary("events")
            node_ids = sorted(cluster.node_ids, key=lambda node_id: node_id != primary)
            with inject_fault(cluster, node_ids[:replica_count // 2]):
                wait_until(lambda: workload.try_append(node_ids[-1]), "an append")
            cluster.wait_until_recovered()
            workload.wait_for_progress()


def test_all_nodes_return_from_repeated_power_loss(start_fault_cluster):
    """The short delays put the next power loss into boot, view changes and checkpoints."""
    cluster = start_fault_cluster(disk_size=DISK_SIZE, checkpoint_interval="200ms")
    with Workload(cluster) as workload:
        for delays in ((0, 0.01, 0.02), (0.04, 0.08, 0.15), (0.3, 0.6, 0)):
            for delay in delays:
                with node_faults.cut_power(cluster, cluster.node_ids):
                    pass
                time.sleep(delay)
            workload.wait_for_progress()


def test_any_majority_has_all_records_after_power_loss(start_fault_cluster):
    cluster = start_fault_cluster(disk_size=DISK_SIZE, cold_start_quorum="majority")
    with Workload(cluster) as workload:
        for absent_id in cluster.node_ids:
            node_faults.power_off_nodes(cluster, cluster.node_ids)
            cluster.start_nodes([node_id for node_id in cluster.node_ids if node_id != absent_id])
            workload.wait_for_progress()
            cluster.start_node(absent_id)


def test_rack_loses_power_in_view_changes_and_tears_its_durable_records(start_fault_cluster):
    cluster = start_fault_cluster(6, 150, rack_count=3, disk_size=DISK_SIZE, boot_wait="10m",
                                  checkpoint_interval="30s", digest_interval="30s")
    rack, other_rack = [1, 4], [3, 6]
    generator = random.Random(1)

    def cut_rack_power():
        with node_faults.cut_power(cluster, rack):
            for node_id in rack:
                damage.tear_durable_records(cluster.get_data_directory(node_id), generator)

    def list_rack_values(key):
        return [replica[key] for node_id in rack
                for replica in cluster.list_replicas(node_id, "events")]

    with Workload(cluster, rate=400) as workload:
        # Because of boot_wait, no view change completes without other_rack.
        node_faults.power_off_nodes(cluster, cluster.node_ids)
        cluster.start_nodes([1, 2, 4, 5])
        wait_until(lambda: list_rack_values("role") == ["view_change"] * 150, "150 view changes")
        cut_rack_power()
        cluster.start_nodes(other_rack)
        for delay in (0, 0.01, 0.05):
            cluster.wait_until_recovered()
            with node_faults.kill_nodes(cluster, other_rack):
                time.sleep(delay)
                cut_rack_power()
        workload.wait_for_progress()
    assert list_rack_values("membership_epoch") == [0] * 150, "a replica had to be replaced"


def test_checker_reports_real_data_loss(start_fault_cluster):
    """Restoring every node from a backup is outside the fault model."""
    cluster = start_fault_cluster()
    directories = [cluster.get_data_directory(node_id) for node_id in cluster.node_ids]
    with Workload(cluster) as workload, node_faults.kill_nodes(cluster, cluster.node_ids):
        for directory in directories:
            shutil.copytree(directory, directory.with_name("backup"))
    with node_faults.kill_nodes(cluster, cluster.node_ids):
        for directory in directories:
            damage.restore_directory(directory.with_name("backup"), directory)

    def confirm_and_append():
        for node_id in cluster.node_ids:
            cluster.call_node(node_id, "node.confirm_restore")
        return workload.try_append(1)

    wait_until(confirm_and_append, "an append")
    with pytest.raises(AssertionError, match="find_reused_offsets"):
        workload.check_history()


def test_leader_epoch_rises_through_crashes_and_moves(start_fault_cluster):
    """A change of members starts again at view 0."""
    def append_batch():
        cluster.wait_until_recovered()
        cluster.produce_lines("events", ["value"])

    def fetch_leader_epoch(offset):
        with KafkaConnection(cluster.get_kafka_address(1), 120) as connection:
            connection.send_request(FetchRequest[4](-1, 0, 0, 1, 0, [("events", [(0, offset, 1)])]))
            batch = connection.read_response().topics[0][1][0][-1]
        return batch and int.from_bytes(batch[12:16], "big")

    cluster = start_fault_cluster(6, partition_count=1)
    target_lists = ["1,2,3", "4,5,6", "1,2,3"]
    for targets in target_lists:
        cluster.run_admin("partition", "move", "events", 0, "--nodes", targets)
        append_batch()
        with node_faults.kill_nodes(cluster, cluster.node_ids):
            pass
        append_batch()
    epochs = [wait_until(lambda: fetch_leader_epoch(offset), f"the batch at {offset=}")
              for offset in range(2 * len(target_lists))]
    assert epochs == sorted(set(epochs))
