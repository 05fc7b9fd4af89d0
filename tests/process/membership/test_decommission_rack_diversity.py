"""Without --force, a decommission puts no majority of a partition in one rack."""

import pytest

from harness.faults.node_faults import stop_nodes
from harness.scenarios.restores import wait_for_cluster_status

pytestmark = pytest.mark.bug(405)


def test_decommission_beside_down_node_keeps_three_racks(start_fault_cluster):
    cluster = start_fault_cluster(6, 1, rack_count=3)
    cluster.run_admin("partition", "move", "events", 0, "--nodes", "1,2,3")
    # Nodes 3 and 6 share a rack.
    with stop_nodes(cluster, [6]):
        wait_for_cluster_status(cluster, live_node_count=5)
        cluster.run_admin("node", "decommission", 3, "--timeout=15s", expected_status=None)
        target_nodes = cluster.list_partitions("events")[0]["target_nodes"]
    assert len({node_id % 3 for node_id in target_nodes}) == 3, f"{target_nodes=}"
