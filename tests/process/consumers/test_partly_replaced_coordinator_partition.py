"""A lost partition of __consumer_offsets resumes beside learners and decommissioned members."""

import pytest

from harness.commands import wait_until
from harness.scenarios.restores import confirm_until_recovered, wait_for_cluster_status

pytestmark = pytest.mark.bug(448)


@pytest.mark.parametrize("decommissioned_ids, emptied_ids, expected_offset", [
    pytest.param([5], [6], 7, id="mixed"), pytest.param([5, 6, 4], [], -1, id="no_survivor")])
def test_partition_resumes(start_fault_cluster, connect_client, decommissioned_ids, emptied_ids,
                           expected_offset):
    cluster = start_fault_cluster(6, 1, rack_count=3, consumer_group_partition_count=1)
    connect_client(cluster, 1).commit_offsets("group", {0: 7})
    cluster.run_admin("partition", "move", "events", 0, "--nodes", "1,2,3")
    cluster.run_admin("partition", "move", "__consumer_offsets", 0, "--nodes", "4,5,6")
    cluster.verify_replicas()
    wait_until(lambda: not any(cluster.list_replicas(node_id, "__consumer_offsets")
                               for node_id in (1, 2, 3)), "the removal of the former members")
    lost_ids = decommissioned_ids + emptied_ids
    cluster.run_dev("kill", *lost_ids)
    wait_for_cluster_status(cluster, live_node_count=6 - len(lost_ids))
    for node_id in decommissioned_ids:
        cluster.run_admin("node", "decommission", node_id, "--force", "--timeout=30s")
    for node_id in emptied_ids:
        cluster.wipe_node(node_id)
        cluster.start_node(node_id)
    confirm_until_recovered(cluster, sorted(set(cluster.node_ids) - set(decommissioned_ids)))
    client = connect_client(cluster, 1)
    client.commit_offsets("other", {0: 1})
    assert client.fetch_committed_offset("group") == (0, expected_offset)
