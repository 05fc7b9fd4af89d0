"""A node boots on its other disk if one does not complete writes."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.commands import wait_until
from harness.faults.cluster import run_cluster
from harness.faults.loop_disk import DISK_SIZE
from harness.faults.node_faults import kill_nodes
from harness.faults.node_volumes import mount_volumes
from harness.scenarios.two_disks import run_two_disk_cluster
from harness.scenarios.volumes import set_directories
from harness.symptoms import check_symptom

pytestmark = pytest.mark.bug(419)


@pytest.mark.parametrize("disk_index", [0, 1])
def test_boot_gives_up_on_hung_disk(tmp_path, disk_index):
    with run_two_disk_cluster(tmp_path, DISK_SIZE, disk_failure_timeout="4s") as (cluster, disks):
        cluster.run_dev("kill", 1)
        with disks[disk_index].block_writes():
            cluster.start_node(1)
            cluster.wait_until_recovered()
        assert f'event=disk_failed path="{disks[disk_index].mount_point}"' in cluster.read_log(1)


# The second disk must begin to hang while the probe waits for the first.
@pytest.mark.known_bug(419, is_race=True)
def test_boot_gives_up_on_disk_that_hangs_after_the_probe(tmp_path):
    with (mount_volumes(tmp_path / "disks", DISK_SIZE) as volumes,
          run_cluster(tmp_path / "cluster", 3, shard_count=1,
                      disk_failure_timeout="4s") as cluster):
        with kill_nodes(cluster, [1]):
            set_directories(cluster, [disk.mount_point for disk in volumes.disks])
        cluster.run_dev("kill", 1)
        with ThreadPoolExecutor() as executor, volumes.disks[0].block_writes():
            start = executor.submit(cluster.start_node, 1)
            time.sleep(2)
            with volumes.disks[1].block_writes(), check_symptom():
                wait_until(start.done, "the boot", timeout=10)
