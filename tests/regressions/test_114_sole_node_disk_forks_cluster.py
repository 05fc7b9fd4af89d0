"""A disk from when the cluster had one node does not serve alone after the cluster has grown."""

import pytest

from faults.test_restored_groups import back_up_nodes
from regressions.appends import append_values, check_offset_not_reused
from regressions.restores import restore_nodes


@pytest.mark.parametrize("restores_config", [
    False, pytest.param(True, marks=pytest.mark.known_bug(114, is_race=True))])
def test_old_sole_node_does_not_reuse_offset(start_fault_cluster, restores_config):
    cluster = start_fault_cluster(1, 1, 1)
    backups = back_up_nodes(cluster, [1], "rsync_inplace")
    config_path = cluster.get_node_directory(1) / "node.toml"
    config_text = config_path.read_text()
    cluster.run_dev("up", "--nodes", 3)
    cluster.run_admin("cluster", "set-control-nodes", "--control-nodes=1,2,3", "--force")
    cluster.run_admin("topic", "alter", "events", "--replicas", 3)
    cluster.wait_for_moves()
    offset = append_values(cluster, 1, [b"acknowledged"])
    cluster.run_dev("kill", 2, 3)
    if restores_config:
        config_path.write_text(config_text)
    restore_nodes(cluster, [1], backups)
    check_offset_not_reused(cluster, 1, offset)
