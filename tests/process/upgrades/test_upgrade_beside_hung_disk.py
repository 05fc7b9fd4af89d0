"""`node upgrade` replaces the process of a node with a hung disk whose replicas are idle."""

import pytest

from harness.commands import VRLOG
from harness.faults.loop_disk import DISK_SIZE
from harness.scenarios.two_disks import run_two_disk_cluster
from harness.scenarios.volumes import replace_setting
from harness.upgrade import upgrade_node

pytestmark = pytest.mark.bug(491)


def test_upgrade_waits_until_hung_disk_has_failed(tmp_path):
    # The bug needs a disk_failure_timeout of at least 30 s in the running process.
    with run_two_disk_cluster(tmp_path, DISK_SIZE, disk_failure_timeout="31s") as (cluster, disks):
        control_replica, = cluster.list_replicas(1, "__control")
        idle_disk, = (disk for disk in disks
                      if str(disk.mount_point) != control_replica["data_directory"])
        # The new process probes the disks for this long.
        replace_setting(cluster, "disk_failure_timeout", 'disk_failure_timeout = "4s"')
        process_id = cluster.get_pid(1)
        with idle_disk.block_writes():
            upgrade_node(cluster, 1, VRLOG)
            cluster.wait_until_recovered()
        assert cluster.get_pid(1) != process_id
        assert f'event=disk_failed path="{idle_disk.mount_point}"' in cluster.read_log(1)
