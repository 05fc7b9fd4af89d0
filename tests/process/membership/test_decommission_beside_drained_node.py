"""A drained node holds up no decommission or rebuild that has another destination."""

import pytest

from harness.commands import wait_until

pytestmark = pytest.mark.bug(212)


@pytest.mark.parametrize("is_drained", [False, True], ids=["control", "drained"])
def test_node_with_sole_replicas_is_decommissioned(start_fault_cluster, is_drained):
    cluster = start_fault_cluster(5, 25, 1, rack_count=3)
    if is_drained:
        cluster.run_admin("node", "drain", 4)
    cluster.run_admin("node", "decommission", 5, "--timeout=120s")


@pytest.mark.parametrize("drained_ids", [[4], [4, 6]], ids=["control", "drained"])
def test_dead_member_is_rebuilt_on_undrained_node(start_fault_cluster, drained_ids):
    cluster = start_fault_cluster(9, 1, rack_count=3, rereplication_delay="2s")
    cluster.run_admin("partition", "move", "events", 0, "--nodes", "5,4,9")
    cluster.create_topic("other")
    cluster.run_admin("partition", "move", "other", 0, "--nodes", "1,2,3")
    for node_id in drained_ids:
        cluster.run_admin("node", "drain", node_id)
    cluster.run_dev("kill", 9)
    wait_until(lambda: 9 not in cluster.list_members("events")[0], "the rebuild", timeout=120)
