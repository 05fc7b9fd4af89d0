"""Of two groups that two histories added as one partition, one serves and the other stops."""

import pytest

from harness.scenarios.restored_groups import back_up_nodes
from harness.scenarios.restores import add_partition, fork_metadata

pytestmark = pytest.mark.bug(248)


# Only node 4 follows the lost history.
@pytest.mark.parametrize("lost_nodes, restored_nodes, kept_value, stopped_node, displaced_value", [
    ([4], [1], "lost", 1, "restored"),
    ([4, 2, 3], [1, 2, 3], "restored", 4, "lost"),
])
def test_partition_that_both_histories_added(start_fault_cluster, lost_nodes, restored_nodes,
                                             kept_value, stopped_node, displaced_value):
    cluster = start_fault_cluster(4, 1, len(lost_nodes), rack_count=3)
    cluster.run_admin("partition", "move", "events", 0, "--nodes",
                      ",".join(map(str, restored_nodes)))
    backups = back_up_nodes(cluster, [1, 2, 3], "replace")
    add_partition(cluster, lost_nodes, "lost")
    with fork_metadata(cluster, backups, has_forked_replicas=True):
        add_partition(cluster, restored_nodes, "restored")
    nodes = {"lost": lost_nodes, "restored": restored_nodes}
    assert any(f"partition 1 is on nodes {nodes[kept_value]}, and the other history has it on "
               f"nodes {nodes[displaced_value]}" in cluster.read_log(node_id)
               for node_id in (1, 2, 3))
    cluster.run_admin("partition", "salvage", "events", 1, "--from-node", stopped_node,
                      "--to", "saved", "--bootstrap", cluster.bootstrap)
    assert cluster.consume_lines("saved") == [displaced_value]
    cluster.run_admin("node", "resolve-forks", node_id=stopped_node)
    cluster.wait_until_recovered()
    cluster.run_admin("partition", "move", "events", 1, "--nodes",
                      ",".join(map(str, nodes[displaced_value])))
    cluster.produce_lines("events", ["later"], "--partition", 1)
    assert cluster.consume_lines("events") == [kept_value, "later"]


def test_former_member_that_served_again_stops(start_fault_cluster):
    cluster = start_fault_cluster(4, 1, 1, rack_count=3)
    cluster.run_admin("partition", "move", "events", 0, "--nodes", 1)
    cluster.produce_lines("events", ["shared"])
    backups = back_up_nodes(cluster, [1, 2, 3], "replace")
    cluster.run_admin("partition", "move", "events", 0, "--nodes", 4, node_id=4)
    cluster.produce_lines("events", ["kept"])
    with fork_metadata(cluster, backups, has_forked_replicas=True):
        cluster.produce_lines("events", ["displaced"])
    cluster.run_admin("partition", "salvage", "events", 0, "--from-node", 1, "--to", "saved",
                      "--bootstrap", cluster.bootstrap)
    assert cluster.consume_lines("saved") == ["shared", "displaced"]
    cluster.run_admin("node", "resolve-forks", node_id=1)
    cluster.wait_until_recovered()
    cluster.produce_lines("events", ["later"])
    assert cluster.consume_lines("events") == ["shared", "kept", "later"]
