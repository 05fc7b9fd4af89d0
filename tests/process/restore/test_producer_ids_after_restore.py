"""No node issues producer IDs from a block that the history lost in a restore has used."""

import pytest

from harness.faults.node_faults import stop_nodes
from harness.reboot import clear_machine_memory
from harness.scenarios.restored_groups import back_up_nodes
from harness.scenarios.restores import confirm_until_recovered, restore_nodes

pytestmark = pytest.mark.bug(118)


def list_blocks(cluster, connect_client, node_ids):
    return {connect_client(cluster, node_id).allocate_producer_id() >> 32 for node_id in node_ids}


def test_restored_cluster_skips_lost_blocks(start_fault_cluster, connect_client):
    cluster = start_fault_cluster(partition_count=1)
    backups = back_up_nodes(cluster, cluster.node_ids, "replace")
    lost_blocks = list_blocks(cluster, connect_client, cluster.node_ids)
    for node_id in cluster.node_ids:
        with stop_nodes(cluster, [node_id]):
            pass
        cluster.wait_until_recovered()
        lost_blocks |= list_blocks(cluster, connect_client, [node_id])
    restore_nodes(cluster, cluster.node_ids, backups)
    confirm_until_recovered(cluster)
    assert not lost_blocks & list_blocks(cluster, connect_client, cluster.node_ids)


def test_rebooted_node_without_control_group_uses_new_block(start_fault_cluster, connect_client):
    """The node cannot tell the reboot from a rollback of its disk."""
    cluster = start_fault_cluster(partition_count=1)
    old_blocks = list_blocks(cluster, connect_client, [1])
    cluster.run_dev("kill", *cluster.node_ids)
    clear_machine_memory(cluster, [1])
    cluster.start_node(1)
    assert list_blocks(cluster, connect_client, [1]) != old_blocks
