"""A disk from when the cluster had one node does not serve alone after the cluster has grown."""

import pytest

from harness.faults.backups import Backup
from harness.scenarios.appends import append_values, check_offset_not_reused
from harness.scenarios.node_config import set_node_setting
from harness.scenarios.restored_groups import back_up_nodes
from harness.scenarios.restores import restore_nodes

pytestmark = pytest.mark.bug(114)


def test_old_sole_node_does_not_reuse_offset(start_fault_cluster):
    cluster = start_fault_cluster(1, 1, 1)
    backups = back_up_nodes(cluster, [1], "rsync_inplace")
    cluster.run_dev("up", "--nodes", 3)
    cluster.run_admin("cluster", "set-control-nodes", "--control-nodes=1,2,3", "--force")
    cluster.run_admin("topic", "alter", "events", "--replicas", 3)
    cluster.wait_for_moves()
    offset = append_values(cluster, 1, [b"acknowledged"])
    cluster.run_dev("kill", 2, 3)
    restore_nodes(cluster, [1], backups)
    check_offset_not_reused(cluster, 1, offset)


def test_decommissioned_node_does_not_count_as_a_known_seed(start_fault_cluster):
    cluster = start_fault_cluster(1, 1, 1)
    cluster.run_dev("up", "--nodes", 2)
    cluster.run_admin("node", "decommission", 2, "--force", node_id=1)
    cluster.run_dev("kill", 2)
    cluster.run_dev("stop", 1)
    backups = [Backup(cluster.get_data_directory(1), "rsync_inplace")]
    cluster.start_node(1)
    # No node runs at the second seed, which stands for one that joined after the backup.
    set_node_setting(cluster, 1, "seeds", [cluster.get_peer_address(node_id) for node_id in (1, 3)])
    offset = append_values(cluster, 1, [b"acknowledged"])
    restore_nodes(cluster, [1], backups)
    check_offset_not_reused(cluster, 1, offset)
