"""The partial copy of a move is deleted if the node boots without the source disk."""

import time

import pytest

from harness.commands import wait_until
from harness.faults.loop_disk import DISK_SIZE
from harness.faults.node_faults import kill_nodes
from harness.scenarios.node_config import set_node_setting
from harness.scenarios.stalled_groups import LARGE_BATCH, create_assigned_topic, wait_for_append
from harness.scenarios.two_disks import run_two_disk_cluster, set_available_size, sort_disks
from harness.scenarios.volumes import set_directories

pytestmark = pytest.mark.bug(520)


def test_boot_deletes_partial_copy(tmp_path):
    with run_two_disk_cluster(tmp_path, DISK_SIZE, transfer_rate="64KiB") as (cluster, disks):
        create_assigned_topic(cluster, "events", [[1, 2, 3]])
        for _ in range(100):
            wait_for_append(cluster, 1, "events", LARGE_BATCH)
        source, target = sort_disks(cluster, disks)
        # Only files that have not changed for 3 s are copied at transfer_rate.
        wait_until(lambda: all(time.time() - path.stat().st_ctime > 5 for path in
                               source.mount_point.glob("shard-0/*/segments/*.segment")),
                   "stable segments")
        set_available_size(source, 24 << 20)
        path = wait_until(lambda: next(target.mount_point.glob("shard-0/*/incoming/*"), None),
                          "a partial copy")
        with kill_nodes(cluster, [1]):
            assert path.exists()
            set_directories(cluster, [target.mount_point])
            set_node_setting(cluster, 1, "transfer_rate", "256MiB")
        cluster.wait_until_recovered()
        assert not path.parent.exists()
