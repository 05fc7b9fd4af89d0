"""A boot that changes shard_count or adds a disk does not hide a restore from the control group."""

import pytest

from harness.commands import VRLOG, run_command, wait_until
from harness.reboot import clear_machine_memory
from harness.scenarios.restored_groups import back_up_nodes
from harness.scenarios.volumes import get_config_path, replace_setting

pytestmark = pytest.mark.bug(127)

NODE_ID = 4


def add_disk(cluster):
    path = cluster.get_node_directory(NODE_ID) / "added"
    path.mkdir()
    replace_setting(cluster, "data_directory", 'data_directories = ["data", "added"]', NODE_ID)
    run_command(VRLOG, "node", "add-disk", path, "--config", get_config_path(cluster, NODE_ID))


CHANGES = {
    "more_shards": lambda cluster: replace_setting(
        cluster, "shard_count", "shard_count = 3", NODE_ID),
    "fewer_shards": lambda cluster: replace_setting(
        cluster, "shard_count", "shard_count = 1", NODE_ID),
    "added_disk": add_disk,
}


@pytest.mark.parametrize("is_restored", [True, False], ids=["restored", "intact"])
@pytest.mark.parametrize("change", CHANGES)
def test_only_a_restored_disk_is_detected(start_fault_cluster, change, is_restored):
    cluster = start_fault_cluster(4, 1, 1, rack_count=3)
    cluster.run_admin("partition", "move", "events", 0, "--nodes", NODE_ID)
    backup, = back_up_nodes(cluster, [NODE_ID], "rsync_inplace")
    cluster.produce_lines("events", ["later"])
    # The next process registers with the position of that record.
    cluster.run_dev("kill", NODE_ID)
    cluster.start_node(NODE_ID)
    cluster.wait_until_recovered()
    cluster.run_dev("kill", NODE_ID)
    cluster.wait_for_status(live_node_count=3)
    clear_machine_memory(cluster, [NODE_ID])
    if is_restored:
        backup.restore_data()
    CHANGES[change](cluster)

    # The process that makes the change does not reach the control group.
    cluster.run_dev("kill", 1, 2, 3)
    cluster.start_node(NODE_ID)
    cluster.run_dev("kill", NODE_ID)
    cluster.start_nodes(cluster.node_ids)
    if is_restored:
        wait_until(lambda: "confirm-restore" in str(cluster.call_node(1, "cluster.status")),
                   "the detection of the restore", timeout=30)
    else:
        cluster.wait_until_recovered()
        assert cluster.consume_lines("events") == ["later"]
        wait_until(lambda: not list(cluster.get_node_directory(NODE_ID).glob("*/boot-positions*")),
                   "the removal of the stored positions")
