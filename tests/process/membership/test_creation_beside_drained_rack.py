"""Nodes that hold restart permits do not become the majority of a new partition."""

import pytest

from harness.faults.node_faults import stop_nodes

pytestmark = pytest.mark.bug(212)


@pytest.mark.parametrize("drained_ids", [[4, 6], [3, 4, 6]], ids=["control", "whole_rack"])
def test_new_topic_serves_while_drained_nodes_restart(start_fault_cluster, drained_ids):
    cluster = start_fault_cluster(6, 1, rack_count=3)
    cluster.run_admin("partition", "move", "events", 0, "--nodes", "1,2,3")
    for node_id in drained_ids:
        cluster.run_admin("node", "drain", node_id)
    cluster.create_topic("new", 6, 3)
    cluster.wait_until_healthy()
    with stop_nodes(cluster, drained_ids):
        for partition in range(6):
            cluster.produce_lines("new", ["value"], "--partition", partition, "--timeout=60s")
