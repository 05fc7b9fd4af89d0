"""A node that lacks the last records is no survivor of a sealed partition."""

import pytest

from harness.commands import wait_until
from harness.scenarios.restores import wait_for_cluster_status

pytestmark = pytest.mark.bug(535)


def seal_on_node_4(start_fault_cluster, wiped_ids):
    """Ends with nodes 5 and 6 stopped. Node 6 has missed the last record."""
    cluster = start_fault_cluster(6, 1, rack_count=3)
    cluster.run_admin("partition", "move", "events", 0, "--nodes", "4,5,6")
    cluster.wait_until_recovered()
    cluster.run_dev("kill", 6)
    cluster.produce_lines("events", ["last copy"])
    cluster.run_dev("kill", 5)
    for node_id in wiped_ids:
        cluster.wipe_node(node_id)
    wait_for_cluster_status(cluster, live_node_count=4)
    wait_until(lambda: cluster.run_admin("partition", "seal", "events", 0,
                                         expected_status=None).returncode == 0, "the seal")
    return cluster


def test_last_survivor_needs_force(start_fault_cluster):
    cluster = seal_on_node_4(start_fault_cluster, [5, 6])
    cluster.start_nodes([5, 6])
    wait_until(lambda: cluster.list_partitions("events")[0]["reason"].count("needs a primary") == 2,
               "the reports of both learners")
    cluster.run_dev("kill", 4)
    wait_for_cluster_status(cluster, live_node_count=5)
    result = cluster.run_admin("node", "decommission", 4, "--timeout=20s", expected_status=1)
    assert "may hold the last records" in result.stderr


def test_lagging_member_is_no_survivor(start_fault_cluster):
    cluster = seal_on_node_4(start_fault_cluster, [5])
    cluster.run_dev("kill", 4)
    cluster.start_nodes([5, 6])
    wait_for_cluster_status(cluster, live_node_count=5)
    result = cluster.run_admin("node", "decommission", 4, "--timeout=20s", expected_status=1)
    assert "may hold the last records" in result.stderr
