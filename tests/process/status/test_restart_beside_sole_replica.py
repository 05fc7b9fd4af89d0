"""`cluster status` and `node drain` say what a restart makes unavailable."""

import pytest

NOTICE = "Partitions with one replica are unavailable while their node restarts"


@pytest.mark.bug(2223)
def test_safe_restart_names_partitions_with_one_replica(start_fault_cluster):
    cluster = start_fault_cluster(3, 1)
    cluster.wait_for_status(is_restart_safe=True, unreplicated_group_count=0)
    assert NOTICE not in cluster.run_admin("cluster", "status").stdout
    assert "error" not in cluster.call_node(1, "topic.create", name="scratch", replicas=1,
                                            assignments=[[1], [2], [2]], partitions=3)
    cluster.wait_for_status(is_restart_safe=True, unreplicated_group_count=3)
    assert f"{NOTICE}: 3 in all" in cluster.run_admin("cluster", "status").stdout
    assert f"{NOTICE}: 2 in all" in cluster.run_admin("node", "drain", 2).stdout
    cluster.run_admin("node", "undrain", 2)
    assert NOTICE not in cluster.run_admin("node", "drain", 3).stdout
