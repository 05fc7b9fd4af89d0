"""A partition of __consumer_offsets that has lost its majority blocks no forced decommission."""

import pytest

from harness.symptoms import check_symptom
from regressions.restores import wait_for_cluster_status


@pytest.mark.known_bug(448)
def test_lost_node_can_be_decommissioned(start_fault_cluster, connect_client):
    cluster = start_fault_cluster(6, 1, rack_count=3, consumer_group_partition_count=1)
    connect_client(cluster, 1).commit_offsets("group", {0: 0})
    cluster.run_admin("partition", "move", "events", 0, "--nodes", "1,2,3")
    cluster.run_admin("partition", "move", "__consumer_offsets", 0, "--nodes", "4,5,6")
    cluster.run_dev("kill", 5, 6)
    wait_for_cluster_status(cluster, live_node_count=4)
    result = cluster.run_admin("node", "decommission", 5, "--force", "--timeout=8s",
                               expected_status=None)
    with check_symptom():
        assert result.returncode == 0, result.stderr
