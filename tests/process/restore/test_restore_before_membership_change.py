"""A group that is restored to before a change of its members resumes, and can change them again."""

import pytest

from harness.commands import wait_until
from harness.scenarios.restored_groups import back_up_nodes, wait_for_status_text
from harness.scenarios.restores import confirm_restores, confirm_until_recovered, restore_nodes

pytestmark = pytest.mark.bug(437)


def move_partition(cluster, node_ids):
    cluster.run_admin("partition", "move", "events", 0, "--nodes", ",".join(map(str, node_ids)))


def wait_for_removals(cluster, member_ids):
    wait_until(lambda: not any(cluster.list_replicas(node_id, "events")
                               for node_id in set(cluster.node_ids) - set(member_ids)),
               "the removal of the former members")


def check_partition_moves(cluster, node_ids, expected_lines):
    move_partition(cluster, node_ids)
    cluster.wait_until_recovered()
    assert cluster.consume_lines("events") == expected_lines
    cluster.verify_replicas()


def test_partition_restored_to_before_move_resumes(start_fault_cluster):
    old_ids, new_ids, restored_ids = [4, 5, 6], [5, 6, 7], [4, 5, 6, 7]
    cluster = start_fault_cluster(7, 1, len(old_ids), rack_count=3)
    move_partition(cluster, old_ids)
    cluster.produce_lines("events", ["kept"])
    backups = back_up_nodes(cluster, restored_ids, "replace")
    move_partition(cluster, new_ids)
    wait_for_removals(cluster, new_ids)
    restore_nodes(cluster, restored_ids, backups)
    for node_id in restored_ids:
        wait_until(lambda: "error" not in cluster.call_node(node_id, "cluster.sync_metadata"),
                   "the later assignment")
    confirm_until_recovered(cluster)
    cluster.produce_lines("events", ["new"])
    # This member lacks every entry that has opened an epoch since its backup.
    restore_nodes(cluster, [6], [backups[restored_ids.index(6)]])
    cluster.wait_until_recovered()
    check_partition_moves(cluster, old_ids, ["kept", "new"])


def test_recovered_assignment_is_ahead_of_serving_partition(start_fault_cluster):
    restored_ids = [1, 2, 3, 4]
    cluster = start_fault_cluster(5, 1, rack_count=3)
    move_partition(cluster, [1, 2, 3])
    cluster.produce_lines("events", ["kept"])
    wait_for_removals(cluster, [1, 2, 3])
    backups = back_up_nodes(cluster, restored_ids, "replace")
    move_partition(cluster, [4, 2, 3])
    assert "error" not in cluster.call_node(5, "cluster.sync_metadata")
    cluster.run_dev("stop", 5)
    restore_nodes(cluster, restored_ids, backups)
    confirm_restores(cluster, restored_ids)
    cluster.produce_lines("events", ["new"])
    cluster.start_node(5)
    wait_for_status_text(cluster, "cluster recover-metadata")
    cluster.run_admin("cluster", "recover-metadata", node_id=5)
    wait_for_removals(cluster, [4, 2, 3])
    check_partition_moves(cluster, [1, 2, 3], ["kept", "new"])


def test_moved_partition_overtakes_leader_epoch_of_restored_copy(start_fault_cluster):
    """The copy resumes while every node that knows of the move is down."""
    cluster = start_fault_cluster(6, 1, rack_count=3)
    move_partition(cluster, [1, 2, 3])
    backups = back_up_nodes(cluster, [1, 2, 3], "replace")
    move_partition(cluster, [4, 5, 6])
    cluster.produce_lines("events", ["kept"])
    assert "error" not in cluster.call_node(4, "cluster.sync_metadata")
    cluster.run_dev("kill", *cluster.node_ids)
    restore_nodes(cluster, [1, 2, 3], backups)
    confirm_restores(cluster, [1, 2, 3])
    cluster.produce_lines("events", ["forked"])
    forked_epoch = cluster.list_partitions("events")[0]["leader_epoch"]
    cluster.start_nodes([4, 5, 6])

    def has_moved_partition_taken_over():
        for node_id in (4, 5, 6):
            cluster.call_node(node_id, "cluster.recover_metadata")
        response = cluster.call_node(1, "topic.describe", name="events")
        return any(partition["leader"] in (4, 5, 6) and partition["leader_epoch"] >= forked_epoch
                   for partition in response.get("partitions", []))

    wait_until(has_moved_partition_taken_over, "a primary on nodes 4 to 6")
    assert cluster.consume_lines("events") == ["kept"]
