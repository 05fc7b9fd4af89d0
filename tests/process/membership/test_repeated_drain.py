"""Each `node drain` checks that the node is safe to restart."""

import pytest

from harness.scenarios.restores import wait_for_cluster_status

pytestmark = pytest.mark.bug(213)


def test_repeated_drain_waits_while_another_member_is_down(start_fault_cluster):
    cluster = start_fault_cluster(partition_count=1)
    cluster.run_admin("node", "drain", 2)
    cluster.run_dev("kill", 3)
    wait_for_cluster_status(cluster, live_node_count=2, has_control_quorum=True,
                            unavailable_group_count=0)
    result = cluster.run_admin("node", "drain", 2, "--timeout=10s", expected_status=None)
    assert result.returncode != 0, result.stdout
