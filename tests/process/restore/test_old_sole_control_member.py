"""A disk that was copied while its node was the only control member forks no group that grew."""

import re

import pytest

from harness.commands import wait_until
from harness.faults import node_faults
from harness.faults.backups import Backup
from harness.faults.produce_connection import append_record
from harness.reboot import clear_machine_memory

SETTINGS = {"partition_count": 1, "replica_count": 1, "boot_wait": "200ms",
            "request_hold_timeout": "2s"}


def start_with_sole_members_on_node_1(start_fault_cluster, node_count):
    cluster = start_fault_cluster(node_count, **SETTINGS)
    cluster.run_admin("cluster", "set-control-nodes", "--control-nodes=1", "--force")
    cluster.run_admin("partition", "move", "events", 0, "--nodes=1")
    cluster.wait_for_moves()
    wait_until(lambda: not any(cluster.list_replicas(node_id, "__control")
                               for node_id in cluster.node_ids[1:]), "the removal of replicas")
    cluster.produce_lines("events", ["first"])
    return cluster


def wait_for_warning(cluster, log_size, awaited_nodes):
    wait_until(lambda: f"awaited_nodes={awaited_nodes} next_step=" in
               cluster.read_log(1)[log_size:], "a warning")


@pytest.mark.parametrize("node_count, awaited_nodes, has_metadata_file",
                         [(3, "2,3", True), (1, "", True), (3, "2,3", False)],
                         ids=["known_nodes", "new_seeds", "no_metadata_file"])
def test_rebooted_old_disk_waits_for_the_other_nodes(start_fault_cluster, node_count,
                                                     awaited_nodes, has_metadata_file):
    cluster = start_with_sole_members_on_node_1(start_fault_cluster, node_count)
    with node_faults.kill_nodes(cluster, [1]):
        backup = Backup(cluster.get_data_directory(1), "cp")
    cluster.run_dev("up", "--nodes", 3)
    cluster.run_admin("cluster", "set-control-nodes", "--control-nodes=1,2,3", "--force")
    cluster.run_admin("topic", "alter", "events", "--replicas", 3)
    cluster.wait_for_moves()
    cluster.produce_lines("events", ["second"])
    config_path = cluster.get_node_directory(1) / "node.toml"
    seeds = list(map(cluster.get_peer_address, cluster.node_ids))
    config_path.write_text(re.sub("seeds = .*", f"seeds = {seeds}", config_path.read_text()))

    cluster.run_dev("kill", 1, 2, 3)
    backup.restore_data()
    if not has_metadata_file:
        (cluster.get_data_directory(1) / "metadata.frame").unlink()
    clear_machine_memory(cluster, [1])
    log_size = len(cluster.read_log(1))
    cluster.start_node(1)
    assert append_record(cluster, 1) != 0
    wait_for_warning(cluster, log_size, awaited_nodes)
    cluster.start_nodes([2, 3])
    cluster.wait_until_healthy()
    cluster.produce_lines("events", ["third"])
    assert cluster.consume_lines("events") == ["first", "second", "third"]
    assert not re.search(r"event=view_started group=0-0 view=0\.", cluster.read_log(1)[log_size:])


@pytest.mark.parametrize("is_attested", [False, True])
def test_rebooted_member_serves_after_all_answers_or_an_attestation(start_fault_cluster,
                                                                    is_attested):
    cluster = start_with_sole_members_on_node_1(start_fault_cluster, 3)
    cluster.run_dev("kill", 1, 2, 3)
    clear_machine_memory(cluster, [1, 2, 3])
    log_size = len(cluster.read_log(1))
    cluster.start_nodes([1, 2])
    wait_for_warning(cluster, log_size, "3")
    status = cluster.run_admin("cluster", "status", expected_status=None).stdout
    assert "attest-disk" in status and "it waits for nodes [3]" in status
    if is_attested:
        cluster.run_admin("node", "attest-disk", 1, node_id=1)
    else:
        cluster.start_node(3)
    cluster.produce_lines("events", ["second"])
    assert cluster.consume_lines("events") == ["first", "second"]


@pytest.mark.parametrize("node_count", [1, 3])
def test_rebooted_member_serves_without_its_metadata_file(start_fault_cluster, node_count):
    cluster = start_with_sole_members_on_node_1(start_fault_cluster, 1)
    cluster.run_dev("up", "--nodes", node_count)
    with node_faults.kill_nodes(cluster, [1]):
        clear_machine_memory(cluster, [1])
        (cluster.get_data_directory(1) / "metadata.frame").unlink()
    cluster.wait_until_recovered()
    assert cluster.consume_lines("events") == ["first"]


def test_rebooted_member_serves_beside_a_former_member_that_missed_the_move(start_fault_cluster):
    cluster = start_fault_cluster(4, **SETTINGS)
    cluster.run_admin("cluster", "set-control-nodes", "--control-nodes=1,2,3", "--force")
    cluster.wait_for_moves()
    cluster.run_dev("kill", 3)
    cluster.run_admin("cluster", "set-control-nodes", "--control-nodes=4", "--force")
    wait_until(lambda: not any(cluster.list_replicas(node_id, "__control") for node_id in (1, 2)),
               "the removal of replicas")
    cluster.run_dev("kill", 4)
    clear_machine_memory(cluster, [4])
    cluster.start_nodes([3, 4])
    cluster.wait_until_healthy()
