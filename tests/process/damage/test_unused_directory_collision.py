"""A change of shard_count completes although two restores have left directories behind."""

import pytest

from harness.commands import run_command
from harness.scenarios.node_config import set_node_setting
from harness.scenarios.restored_groups import back_up_nodes

pytestmark = pytest.mark.bug(497)


def boot_with_shard_count(cluster, shard_count, backup=None):
    cluster.run_dev("kill", 1)
    if backup:
        backup.restore_data()
    set_node_setting(cluster, 1, "shard_count", shard_count)
    cluster.start_node(1)
    cluster.wait_until_recovered()


def test_second_restore_across_shard_counts(start_fault_cluster):
    cluster = start_fault_cluster(3, 12, shard_count=2)
    for shard_count in (3, 2):
        run_command("rm", "-rf", cluster.get_node_directory(1) / "backup")
        backup, = back_up_nodes(cluster, [1], "cp")
        boot_with_shard_count(cluster, shard_count)
        boot_with_shard_count(cluster, shard_count, backup)
    assert list(cluster.get_data_directory(1).glob("shard-*/16-*.unused-*"))
