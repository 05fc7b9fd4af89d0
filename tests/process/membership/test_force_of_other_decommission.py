"""`node decommission --force` does not force another node's waiting decommission."""

import pytest

from harness.scenarios.restores import wait_for_cluster_status

pytestmark = pytest.mark.bug(405)


@pytest.mark.parametrize("flags", [[], ["--force"]], ids=["control", "forced"])
def test_force_spares_groups_of_other_nodes(start_fault_cluster, flags):
    cluster = start_fault_cluster(6, 1, rack_count=3)
    cluster.run_admin("partition", "move", "events", 0, "--nodes", "1,2,3")
    cluster.run_dev("kill", 6)
    wait_for_cluster_status(cluster, live_node_count=5)
    cluster.run_admin("node", "decommission", 3, "--timeout=2s", expected_status=None)
    # Node 4 has no replica.
    cluster.run_admin("node", "decommission", 4, *flags)
    for topic in ("events", "__control"):
        target_nodes = cluster.list_partitions(topic)[0]["target_nodes"]
        assert len({node_id % 3 for node_id in target_nodes}) == 3, f"{topic=} {target_nodes=}"
