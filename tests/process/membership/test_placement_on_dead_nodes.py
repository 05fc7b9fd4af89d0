"""A new control primary places no partition on dead nodes while live ones suffice."""

import pytest

from harness.scenarios.restores import wait_for_cluster_status

pytestmark = pytest.mark.bug(449)


def test_topic_created_after_control_handover_avoids_dead_nodes(start_fault_cluster):
    cluster = start_fault_cluster(6, 1, rack_count=3)
    cluster.run_admin("topic", "delete", "events", "--purge")
    cluster.run_dev("kill", 5, 6)
    wait_for_cluster_status(cluster, live_node_count=4)
    status = cluster.wait_for_status(has_control_quorum=True)
    cluster.run_admin("node", "drain", status["control_primary"])
    cluster.call_node(1, "topic.create", name="new", partitions=12)
    used_ids = {node_id for members in cluster.list_members("new") for node_id in members}
    assert used_ids <= {1, 2, 3, 4}
