"""A node boots on its other disk if one does not complete writes."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from faults.loop_disk import DISK_SIZE
from harness.commands import wait_until
from harness.symptoms import check_symptom
from regressions.two_disks import run_two_disk_cluster


@pytest.mark.known_bug(419, is_race=True)
def test_boot_gives_up_on_hung_disk(tmp_path):
    with run_two_disk_cluster(tmp_path, DISK_SIZE, disk_failure_timeout="2s") as (cluster, disks):
        cluster.run_dev("kill", 1)
        with ThreadPoolExecutor() as executor, disks[1].block_writes():
            start = executor.submit(cluster.start_node, 1)
            with check_symptom():
                wait_until(start.done, "the boot", timeout=8)
            start.result()
