"""Drained nodes do not give one rack a majority of a new group of five."""

import pytest

from harness.faults.node_faults import kill_nodes

pytestmark = pytest.mark.bug(212)


@pytest.mark.parametrize("drained_ids", [[5], [5, 6]], ids=["control", "two_drained"])
def test_new_topic_survives_rack_loss(start_fault_cluster, drained_ids):
    cluster = start_fault_cluster(7, 1, rack_count=3)
    cluster.run_admin("partition", "move", "events", 0, "--nodes", "1,2,3")
    for node_id in drained_ids:
        cluster.run_admin("node", "drain", node_id)
    cluster.create_topic("new", 1, 5)
    for node_id in drained_ids:
        cluster.run_admin("node", "undrain", node_id)
    cluster.wait_until_recovered()
    members, = cluster.list_members("new")
    with kill_nodes(cluster, [1, 4, 7]):
        result = cluster.run_client("produce", "new", "--timeout=60s", input_text="value\n",
                                    expected_status=None)
    assert result.returncode == 0, f"{members=}"
