"""`node confirm-restore` also resumes the groups that were created after the backup."""

import pytest

from harness.commands import wait_until
from harness.faults.produce_connection import POLICY_VIOLATION, append_record
from harness.scenarios.restored_groups import back_up_nodes
from harness.scenarios.restores import confirm_restores, confirm_until_recovered, restore_nodes

pytestmark = pytest.mark.bug(435)


# "tar" leaves the directories of those groups.
@pytest.mark.parametrize("method", ["replace", "tar"])
def test_groups_newer_than_backup_resume(start_fault_cluster, connect_client, method):
    cluster = start_fault_cluster(partition_count=1, consumer_group_partition_count=1)
    backups = back_up_nodes(cluster, [1, 2], method)
    cluster.create_topic("later")
    cluster.produce_lines("later", ["kept"])
    connect_client(cluster, 3).commit_offsets("group", {0: 1}, topic="later")
    cluster.verify_replicas()
    restore_nodes(cluster, [1, 2], backups)
    assert {"later", "__consumer_offsets"} <= confirm_until_recovered(cluster)
    cluster.produce_lines("later", ["new"])
    assert cluster.consume_lines("later") == ["kept", "new"]
    assert connect_client(cluster, 3).fetch_committed_offset("group", "later") == (0, 1)
    cluster.verify_replicas()


def test_sole_member_reuses_no_offset_until_it_is_confirmed(start_fault_cluster):
    cluster = start_fault_cluster(4, 1, 1)
    cluster.run_admin("partition", "move", "events", 0, "--nodes", 1)
    wait_until(lambda: not cluster.list_replicas(4, "events"), "no replica on node 4")
    backups = back_up_nodes(cluster, [4], "replace")
    cluster.run_admin("partition", "move", "events", 0, "--nodes", 4)
    wait_until(lambda: not cluster.list_replicas(1, "events"), "no replica on node 1")
    cluster.produce_lines("events", ["lost"])
    restore_nodes(cluster, [4], backups)
    wait_until(lambda: "confirm-restore" in str(cluster.list_replicas(4, "events")), "the reason")
    assert append_record(cluster, 4) != 0
    confirm_restores(cluster, [4])
    cluster.produce_lines("events", ["new"])
    assert cluster.consume_lines("events")[-1] == "new"


def test_leftover_of_a_lost_partition_becomes_an_archive(start_fault_cluster):
    cluster = start_fault_cluster(partition_count=1)
    backups = back_up_nodes(cluster, [1, 2, 3], "tar")
    cluster.run_admin("topic", "alter", "events", "--partitions=2")
    cluster.wait_until_recovered()
    restore_nodes(cluster, [1, 2, 3], backups)
    confirm_until_recovered(cluster)
    for node_id in cluster.node_ids:
        wait_until(lambda: cluster.call_node(node_id, "node.status")["is_ready"], "readiness", 30)
        assert list(cluster.get_data_directory(node_id).glob("*/*-1.unverified-*"))
    cluster.run_admin("topic", "alter", "events", "--partitions=2")
    cluster.wait_until_recovered()
    cluster.produce_lines("events", ["new"], "--partition", 1)
    assert cluster.consume_lines("events") == ["new"]


def test_sealed_partition_newer_than_backup_serves_reads(start_fault_cluster):
    cluster = start_fault_cluster(partition_count=1)
    cluster.run_admin("topic", "delete", "events", "--purge")
    backups = back_up_nodes(cluster, [1, 2], "replace")
    cluster.create_topic("events")
    cluster.produce_lines("events", ["kept"])
    cluster.run_admin("partition", "seal", "events", 0, "--force")
    restore_nodes(cluster, [1, 2], backups)

    def confirm_and_check_primary():
        for node_id in (1, 2):
            cluster.call_node(node_id, "node.confirm_restore")
        return cluster.has_primary(cluster.node_ids, "events")

    wait_until(confirm_and_check_primary, "a primary", 30)
    assert cluster.consume_lines("events") == ["kept"]
    wait_until(lambda: append_record(cluster, 3) == POLICY_VIOLATION, "the refusal of the seal", 30)
