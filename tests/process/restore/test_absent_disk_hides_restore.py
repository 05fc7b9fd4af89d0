"""A boot that lacks one of its disks does not hide a restore of the other."""

import pytest

from harness.commands import VRLOG, run_command, wait_until
from harness.scenarios.restored_groups import back_up_nodes
from harness.scenarios.restores import restore_nodes
from harness.scenarios.volumes import get_config_path, replace_setting
from harness.upgrade import upgrade_node

pytestmark = pytest.mark.bug(171)


def test_restore_is_detected_after_removal_of_a_disk(start_fault_cluster):
    cluster = start_fault_cluster(4, 1, 1, rack_count=3)
    cluster.run_admin("partition", "move", "events", 0, "--nodes", 4)
    cluster.produce_lines("events", ["kept"])
    path = cluster.get_node_directory(4) / "second"
    path.mkdir()
    replace_setting(cluster, "data_directory", 'data_directories = ["data", "second"]', 4)
    run_command(VRLOG, "node", "add-disk", path, "--config", get_config_path(cluster, 4))
    cluster.wait_until_recovered()
    # This method keeps the inodes, like a snapshot of the volume "data", which has the partition.
    backups = back_up_nodes(cluster, [4], "rsync_inplace")
    cluster.produce_lines("events", ["acknowledged"])
    replace_setting(cluster, "data_directories", 'data_directories = ["data"]', 4)
    # The next process registers with the WAL position of that record.
    upgrade_node(cluster, 4, VRLOG)
    cluster.wait_until_recovered()
    restore_nodes(cluster, [4], backups)

    def is_waiting():
        return "confirm-restore" in str(cluster.call_node(1, "cluster.status"))

    def try_append():
        return cluster.run_client("produce", "events", "--timeout=2s", input_text="reused\n",
                                  expected_status=None).returncode == 0

    wait_until(lambda: is_waiting() or try_append(), "a detection or an append")
    assert is_waiting(), cluster.consume_lines("events")
