"""Hung disks occupy no thread that a working disk of their node needs."""

import contextlib

import pytest

from harness.commands import wait_until
from harness.faults.cluster import run_cluster
from harness.faults.loop_disk import DISK_SIZE
from harness.faults.node_faults import kill_nodes
from harness.faults.node_volumes import mount_volumes
from harness.scenarios.volumes import set_directories

pytestmark = pytest.mark.bug(461)

PARTITION_COUNT = 27


def test_hung_disks_fail_while_another_works(tmp_path):
    with contextlib.ExitStack() as stack:
        disks = [disk for name in "xyz"
                 for disk in stack.enter_context(mount_volumes(tmp_path / name, DISK_SIZE)).disks]
        cluster = stack.enter_context(run_cluster(
            tmp_path / "cluster", 3, shard_count=1, wal_write_method="threads",
            disk_failure_timeout="10s"))
        with kill_nodes(cluster, [1]):
            set_directories(cluster, [disk.mount_point for disk in disks])
        wait_until(lambda: cluster.list_replicas(1, "__control"), "a new control replica")
        cluster.create_topic("events", PARTITION_COUNT)
        cluster.wait_until_recovered()

        def has_failed_hung_disks():
            for partition in range(PARTITION_COUNT):
                cluster.produce_lines("events", ["value"], "--partition", partition)
            log = cluster.read_log(1)
            return all(f'event=disk_failed path="{disk.mount_point}"' in log for disk in disks[1:])

        for disk in disks[1:]:
            stack.enter_context(disk.block_writes())
        wait_until(has_failed_hung_disks, "the failure of each hung disk")
        assert cluster.read_log(1).count("event=disk_failed") == len(disks) - 1
