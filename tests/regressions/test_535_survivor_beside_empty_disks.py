"""A node with an empty disk is no survivor of a sealed partition."""

from harness.commands import wait_until
from regressions.restores import wait_for_cluster_status


def test_last_survivor_needs_force(start_fault_cluster):
    cluster = start_fault_cluster(6, 1, rack_count=3)
    cluster.run_admin("partition", "move", "events", 0, "--nodes", "4,5,6")
    cluster.produce_lines("events", ["last copy"])
    cluster.verify_replicas()
    cluster.run_dev("kill", 5, 6)
    for node_id in (5, 6):
        cluster.wipe_node(node_id)
    wait_for_cluster_status(cluster, live_node_count=4)
    wait_until(lambda: cluster.run_admin("partition", "seal", "events", 0,
                                         expected_status=None).returncode == 0, "the seal")
    cluster.start_nodes([5, 6])
    # The sealed partition counts for the health until both learners have reported that they wait.
    wait_for_cluster_status(cluster, live_node_count=6, is_healthy=True)
    cluster.run_dev("kill", 4)
    wait_for_cluster_status(cluster, live_node_count=5)
    result = cluster.run_admin("node", "decommission", 4, "--timeout=20s", expected_status=1)
    assert "may hold the last records" in result.stderr
