"""A primary of the previous release copies its partition to a node that becomes nearly full."""

import base64
import os
import shutil

import pytest

from harness.commands import run_command, wait_until
from harness.faults.loop_disk import DISK_SIZE
from harness.symptoms import check_symptom
from harness.releases.release_binaries import PREVIOUS_FORMAT, PREVIOUS_RELEASE


@pytest.mark.known_bug(5233)
def test_unrelated_dead_node_is_retired(start_fault_cluster):
    cluster = start_fault_cluster(5, 1, 1, format_version=PREVIOUS_FORMAT, disk_size=DISK_SIZE,
                                  min_free_space="16MiB", transfer_rate="256KiB", shard_count=1)
    cluster.run_admin("cluster", "set-control-nodes", "--control-nodes=1", "--force")
    cluster.run_admin("partition", "move", "events", 0, "--nodes=2")
    cluster.wait_for_moves()
    cluster.run_dev("stop", 2)
    cluster.run_dev("start", "--binary", PREVIOUS_RELEASE, 2)
    cluster.produce_lines("events", [base64.b64encode(os.urandom(200_000)).decode()
                                     for _ in range(40)])
    cluster.call_node(1, "partition.move", topic="events", partition=0, nodes=[3])
    wait_until(lambda: "state_transfer_started group=16-0" in cluster.read_log(3), "the copy")
    mount_point = cluster.disks[3].mount_point
    run_command("fallocate", "--length", shutil.disk_usage(mount_point).free - (34 << 20),
                mount_point / "filler")
    wait_until(lambda: "group=16-0 old_targets=3 " in cluster.read_log(1), "the cancellation")
    cluster.run_dev("kill", 5)
    result = cluster.run_admin("node", "decommission", 5, "--force", "--timeout=8s",
                               expected_status=None)
    with check_symptom():
        assert "may include a member" not in result.stderr
