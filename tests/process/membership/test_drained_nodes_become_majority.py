"""Nodes that hold restart permits never become a majority of a partition."""
import pytest

pytestmark = pytest.mark.bug(212)


DRAINED_IDS = {4, 5}


def test_move_gives_drained_nodes_no_majority(start_fault_cluster):
    cluster = start_fault_cluster(6, 1, rack_count=3)
    cluster.run_admin("partition", "move", "events", 0, "--nodes", "1,2,3")
    for node_id in DRAINED_IDS:
        cluster.run_admin("node", "drain", node_id)
    cluster.run_admin("partition", "move", "events", 0, "--nodes", "3,4,5", "--timeout=30s",
                      expected_status=None)
    permit_holders = set(cluster.query_admin("upgrade", "status")["permit_holders"])
    members = set(cluster.list_members("events")[0])
    assert len(members & permit_holders) < 2
