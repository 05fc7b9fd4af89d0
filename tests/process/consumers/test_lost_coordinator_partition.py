"""A partition of __consumer_offsets that has lost its majority resumes from its survivor."""

import pytest

from harness.faults.damage import damage_directory
from harness.scenarios.restores import confirm_until_recovered, wait_for_cluster_status

pytestmark = pytest.mark.bug(448)


@pytest.fixture
def cluster(start_fault_cluster, connect_client):
    cluster = start_fault_cluster(6, 1, rack_count=3, consumer_group_partition_count=1)
    connect_client(cluster, 1).commit_offsets("group", {0: 7})
    cluster.run_admin("partition", "move", "events", 0, "--nodes", "1,2,3")
    cluster.run_admin("partition", "move", "__consumer_offsets", 0, "--nodes", "4,5,6")
    cluster.verify_replicas()
    cluster.run_dev("kill", 5, 6)
    wait_for_cluster_status(cluster, live_node_count=4)
    return cluster


def check_group_serves(client):
    client.commit_offsets("other", {0: 1})
    assert client.fetch_committed_offset("group") == (0, 7)


def test_partition_resumes_after_forced_decommissions(cluster, connect_client):
    cluster.run_admin("node", "decommission", 5, "--timeout=1s", expected_status=1)
    for node_id in (5, 6):
        cluster.run_admin("node", "decommission", node_id, "--force", "--timeout=8s")
    confirm_until_recovered(cluster, [1, 2, 3, 4])
    check_group_serves(connect_client(cluster, 1))
    cluster.run_admin("node", "drain", 4)


def test_partition_resumes_on_empty_disks(cluster, connect_client):
    for node_id in (5, 6):
        damage_directory(cluster.get_data_directory(node_id), "wiped", None)
    cluster.start_nodes([5, 6])
    assert confirm_until_recovered(cluster) == {"__consumer_offsets"}
    check_group_serves(connect_client(cluster, 1))
