"""Appends to one disk of a node do not hide a restore of its other disk."""

import time

import pytest

from harness.commands import VRLOG, run_command, wait_until
from harness.load import Load
from harness.reboot import list_witness_files
from harness.scenarios.restored_groups import back_up_nodes
from harness.scenarios.volumes import get_config_path, replace_setting

pytestmark = pytest.mark.bug(174)

# The positions that the control group has heard are up to 1 s old.
SNAPSHOT_AGE_SECONDS = 2.5


def test_restore_of_the_idle_disk_is_detected(start_fault_cluster):
    cluster = start_fault_cluster(4, 1, 1, rack_count=3, shard_count=1, checkpoint_interval=None,
                                  digest_interval=None)
    cluster.run_admin("partition", "move", "events", 0, "--nodes", 4)
    cluster.produce_lines("events", ["kept"])
    path = cluster.get_node_directory(4) / "second"
    path.mkdir()
    replace_setting(cluster, "data_directory", 'data_directories = ["data", "second"]', 4)
    run_command(VRLOG, "node", "add-disk", path, "--config", get_config_path(cluster, 4))
    cluster.wait_until_recovered()
    # The node puts this replica on the empty disk.
    cluster.call_node(1, "topic.create", name="busy", replicas=1, assignments=[[4]])
    wait_until(lambda: cluster.list_replicas(4, "busy"), "the replica")
    # This method keeps the inodes, like a snapshot of the volume "data", which has "events".
    backup, = back_up_nodes(cluster, [4], "rsync_inplace")
    cluster.produce_lines("events", ["acknowledged"])
    with Load(cluster, "busy"):
        time.sleep(SNAPSHOT_AGE_SECONDS)
        cluster.run_dev("kill", 4)
    for witness in list_witness_files(backup.data_directory) + list_witness_files(path):
        witness.unlink()
    backup.restore_data()
    cluster.start_node(4)

    def is_waiting():
        return "confirm-restore" in str(cluster.call_node(1, "cluster.status"))

    def try_append():
        return cluster.run_client("produce", "events", "--timeout=2s", input_text="reused\n",
                                  expected_status=None).returncode == 0

    wait_until(lambda: is_waiting() or try_append(), "a detection or an append")
    assert is_waiting(), cluster.consume_lines("events")
