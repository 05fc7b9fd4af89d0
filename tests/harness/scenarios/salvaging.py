"""Runs `partition salvage` on events/0 of a cluster of three nodes, of which node 1 survives."""

from harness.scenarios.restores import wait_for_cluster_status


def lose_majority(cluster):
    """Kills nodes 2 and 3 once node 1 has every record."""
    cluster.verify_replicas()
    cluster.run_dev("kill", 2, 3)
    wait_for_cluster_status(cluster, has_control_quorum=False)


def run_salvage(cluster, target_cluster):
    """Copies the records to the topic "saved". It accepts any exit status."""
    return cluster.run_admin("partition", "salvage", "events", 0, "--to", "saved", "--bootstrap",
                             target_cluster.bootstrap, node_id=1, expected_status=None)
