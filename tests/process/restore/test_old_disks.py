"""One old disk in a group loses nothing, and a member with proof of a current disk never waits.

Node 1 has the old disk, node 2 is the only other holder of the last records, and node 3 lags.
"""

import os
import random

import pytest

from harness.admin_http import send_request
from harness.commands import wait_until
from harness.faults import damage, node_faults
from harness.faults.backups import METHODS, Backup
from harness.faults.loop_disk import DISK_SIZE
from harness.faults.produce_connection import append_record
from harness.faults.workload import Workload
from harness.reboot import clear_machine_memory, list_witness_files
from harness.scenarios.old_disks import (LINES, SETTINGS, append_without_node_3,
                                         check_wait_for_node_2)


def reboot_machines(cluster, node_ids):
    with node_faults.kill_nodes(cluster, node_ids):
        clear_machine_memory(cluster, node_ids)


def restore_node_1(cluster, method):
    cluster.produce_lines("events", LINES[:1])
    with node_faults.kill_nodes(cluster, [1]):
        backup = Backup(cluster.get_data_directory(1), method, cluster.disks.get(1))
    append_without_node_3(cluster)
    backup.restore_data()
    backup.delete_files()


@pytest.mark.parametrize("method, is_rebooted", [
    *((method, True) for method in METHODS), ("cp", False), ("block_image", False)])
def test_old_disk_and_lagging_member_wait(start_fault_cluster, method, is_rebooted):
    cluster = start_fault_cluster(disk_size=DISK_SIZE * (method == "block_image"), **SETTINGS)
    restore_node_1(cluster, method)
    if is_rebooted:
        clear_machine_memory(cluster, [1])
    cluster.start_nodes([1, 3])
    check_wait_for_node_2(cluster)


def test_old_disk_waits_beside_a_live_control_group(start_fault_cluster):
    """The other nodes are down during the append, so none has heard the last position of node 1."""
    cluster = start_fault_cluster(6, rack_count=3, disk_size=DISK_SIZE, **SETTINGS)
    cluster.run_admin("cluster", "set-control-nodes", "--control-nodes", "4,5,6")
    cluster.run_admin("partition", "move", "events", 0, "--nodes", "1,2,3")
    cluster.produce_lines("events", LINES[:1])
    cluster.wait_until_recovered()
    with node_faults.kill_nodes(cluster, [3, 4, 5, 6]):
        with node_faults.kill_nodes(cluster, [1]):
            backup = Backup(cluster.get_data_directory(1), "block_image", cluster.disks[1])
        wait_until(lambda: cluster.has_primary([1, 2], "events"), "a primary")
        cluster.produce_lines("events", LINES[1:])
        node_faults.power_off_nodes(cluster, [1, 2])
    backup.restore_data()
    backup.delete_files()
    cluster.start_node(1)
    wait_until(lambda: cluster.call_node(1, "node.status")["is_registered"], "a registration")
    check_wait_for_node_2(cluster)


def test_peer_that_knows_a_later_boot_starts_no_view(start_fault_cluster):
    cluster = start_fault_cluster(**SETTINGS)
    cluster.produce_lines("events", LINES[:1])
    with node_faults.kill_nodes(cluster, [1]):
        backup = Backup(cluster.get_data_directory(1), "cp")
    cluster.wait_until_recovered()
    with node_faults.pause_nodes(cluster, [3]):
        # New connections to the paused node complete no handshake, so they deliver no entry later.
        with node_faults.kill_nodes(cluster, [1, 2]):
            pass
        wait_until(lambda: cluster.has_primary([1, 2], "events"), "a primary")
        assert append_record(cluster, 1, LINES[1].encode()) == 0
        cluster.run_dev("kill", 1, 2)
        backup.restore_data()
        clear_machine_memory(cluster, [1])
    cluster.start_node(1)
    wait_until(lambda: "event=process_serving" in
               cluster.read_log(1).partition("event=process_restarting")[2], "the detection")
    check_wait_for_node_2(cluster)


@pytest.mark.parametrize("boot_count", [1, 2])
def test_old_disk_and_damaged_wal_are_not_four_of_five(start_fault_cluster, boot_count):
    cluster = start_fault_cluster(5, replica_count=5, checkpoint_interval="1h", **SETTINGS)
    cluster.produce_lines("events", LINES[:1])
    cluster.run_dev("kill", 3, 4)
    with node_faults.pause_nodes(cluster, [1]):
        backup = Backup(cluster.get_data_directory(1), "cp", is_running=True)
    cluster.produce_lines("events", LINES[1:])
    cluster.run_dev("kill", 1, 2, 5)
    backup.restore_data()
    clear_machine_memory(cluster, [1])
    damage.damage_directory(cluster.get_data_directory(5), "wal_zeroed", random.Random(0))
    for wal_path in cluster.get_data_directory(5).glob("shard-*/wal"):
        damage.zero_wal_copies(wal_path)
    for _ in range(boot_count):
        with node_faults.kill_nodes(cluster, [5]):
            pass
    cluster.start_nodes([1, 3, 4])
    check_wait_for_node_2(cluster)


def test_attestation_of_a_detected_restore_is_refused(start_fault_cluster):
    cluster = start_fault_cluster(**SETTINGS)
    restore_node_1(cluster, "cp")
    cluster.start_nodes([1, 3])
    result = cluster.query_admin("node", "attest-disk", 1, 2, 3, 9, expected_status=1)
    assert result["attested_nodes"] == [3]
    assert [failure["node_id"] for failure in result["failures"]] == [1, 2, 9]
    assert "restored" in result["failures"][0]["reason"]
    check_wait_for_node_2(cluster)


def test_rebooted_majority_names_the_absent_member_until_it_is_attested(start_fault_cluster):
    def get_status_text():
        return cluster.run_admin("cluster", "status", expected_status=None).stdout

    cluster = start_fault_cluster(**SETTINGS)
    cluster.run_dev("kill", 2)
    for count in (1, 2):
        # The attestation does not outlive the next reboot, and a restart is no substitute for it.
        reboot_machines(cluster, [1, 3])
        with node_faults.kill_nodes(cluster, [1, 3]):
            log_size = len(cluster.read_log(1))
        wait_until(lambda: "awaited_nodes=2 next_step=" in cluster.read_log(1)[log_size:],
                   "a warning")
        assert "vrlog node attest-disk" in get_status_text()
        assert 'vrlog_unproven_replicas{awaited_node="2"} 2' in send_request(
            cluster.get_admin_address(1), "GET", "/metrics", None)[1]
        assert not cluster.has_primary([1, 3], "events")
        cluster.run_admin("node", "attest-disk", 1, 3, node_id=3)
        cluster.produce_lines("events", ["value"])
        assert cluster.consume_lines("events") == ["value"] * count


def test_any_attested_majority_has_all_records_after_power_loss(start_fault_cluster):
    cluster = start_fault_cluster(disk_size=DISK_SIZE)
    with Workload(cluster) as workload:
        for absent_id in cluster.node_ids:
            node_ids = [node_id for node_id in cluster.node_ids if node_id != absent_id]
            node_faults.power_off_nodes(cluster, cluster.node_ids)
            cluster.start_nodes(node_ids)
            assert not workload.try_append(node_ids[0])
            cluster.run_admin("node", "attest-disk", *node_ids)
            workload.wait_for_progress()
            cluster.start_node(absent_id)


@pytest.mark.parametrize("is_wiped", [False, True], ids=["dead", "wiped"])
def test_restarted_processes_serve_without_a_lost_member(start_fault_cluster, is_wiped):
    cluster = start_fault_cluster(boot_wait="200ms")
    with Workload(cluster) as workload:
        cluster.run_dev("kill", 2)
        for restart_nodes, node_ids in ((node_faults.kill_nodes, [1]),
                                        (node_faults.kill_nodes, [1, 3]),
                                        (node_faults.stop_nodes, [3])):
            with restart_nodes(cluster, node_ids):
                pass
            workload.wait_for_progress()
        with node_faults.kill_nodes(cluster, [1]):
            if is_wiped:
                cluster.wipe_node(2)
            cluster.start_node(2)


def test_four_of_five_serve_after_a_reboot_of_all(start_fault_cluster):
    cluster = start_fault_cluster(5, replica_count=5, **SETTINGS)
    cluster.produce_lines("events", ["first"])
    cluster.run_dev("kill", *cluster.node_ids)
    reboot_machines(cluster, [1, 2, 3, 4])
    cluster.produce_lines("events", ["second"])
    assert cluster.consume_lines("events") == ["first", "second"]


def test_rebooted_nodes_create_a_topic_while_a_node_is_down(start_fault_cluster):
    cluster = start_fault_cluster(**SETTINGS)
    reboot_machines(cluster, cluster.node_ids)
    cluster.wait_until_recovered()
    cluster.run_dev("kill", 2)
    cluster.create_topic("new", 4)
    cluster.produce_lines("new", ["value"])
    assert cluster.consume_lines("new") == ["value"]


def test_one_node_cluster_serves_after_a_reboot(start_fault_cluster):
    cluster = start_fault_cluster(1, replica_count=1, **SETTINGS)
    cluster.produce_lines("events", ["first"])
    reboot_machines(cluster, [1])
    cluster.produce_lines("events", ["second"])
    assert cluster.consume_lines("events") == ["first", "second"]


def test_node_without_tmpfs_warns_and_serves(start_fault_cluster):
    cluster = start_fault_cluster(disk_size=DISK_SIZE, **SETTINGS)
    # Each of the two shards has a witness, and the node has a region for its slow state.
    assert len(list_witness_files(cluster.get_data_directory(1))) == 3
    cluster.run_dev("kill", 1)
    directory = cluster.get_data_directory(1) / "witness"
    cluster.run_dev("start", 1, env=os.environ | {"VRLOG_WITNESS_DIRECTORY": str(directory)})
    assert f"directory={directory} is not on tmpfs" in cluster.read_log(1)
    cluster.wait_until_recovered()
    assert not any(directory.iterdir())
