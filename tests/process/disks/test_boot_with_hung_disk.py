"""A node boots on its other disk if one does not complete writes."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.commands import wait_until
from harness.faults.loop_disk import DISK_SIZE
from harness.preload import preload_library
from harness.scenarios.two_disks import run_two_disk_cluster
from harness.symptoms import check_symptom

pytestmark = pytest.mark.bug(419)

SOURCE = r"""
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
// A sync blocks while the symbolic link $HUNG_DISK points to the file system of its descriptor.
// The probe's file has no name, and is exempt.
static int sync_file(long call_number, int descriptor) {
  struct stat file, disk;
  while (!fstat(descriptor, &file) && file.st_nlink > 0 && !stat(getenv("HUNG_DISK"), &disk) &&
         file.st_dev == disk.st_dev) {
    mkdir(getenv("BLOCK_MARKER"), 0700);
    usleep(10000);
  }
  return syscall(call_number, descriptor);
}
int fsync(int descriptor) { return sync_file(SYS_fsync, descriptor); }
int fdatasync(int descriptor) { return sync_file(SYS_fdatasync, descriptor); }
"""


@pytest.mark.parametrize("disk_index", [0, 1])
def test_boot_gives_up_on_hung_disk(tmp_path, disk_index):
    with run_two_disk_cluster(tmp_path, DISK_SIZE, disk_failure_timeout="4s") as (cluster, disks):
        cluster.run_dev("kill", 1)
        with disks[disk_index].block_writes():
            cluster.start_node(1)
            cluster.wait_until_recovered()
        assert f'event=disk_failed path="{disks[disk_index].mount_point}"' in cluster.read_log(1)


@pytest.mark.known_bug(419)
def test_boot_gives_up_on_disk_that_hangs_after_the_probe(tmp_path, monkeypatch):
    (tmp_path / "block_sync.c").write_text(SOURCE)
    link, marker = tmp_path / "hung-disk", tmp_path / "is-blocked"
    monkeypatch.setenv("HUNG_DISK", str(link))
    monkeypatch.setenv("BLOCK_MARKER", str(marker))
    preload_library(tmp_path / "block_sync.c", tmp_path, monkeypatch)
    with run_two_disk_cluster(tmp_path, DISK_SIZE, disk_failure_timeout="2s") as (cluster, disks):
        cluster.run_dev("kill", 1)
        link.symlink_to(disks[1].mount_point)
        with ThreadPoolExecutor() as executor:
            start = executor.submit(cluster.start_node, 1)
            try:
                wait_until(marker.exists, "a blocked sync")
                with check_symptom():
                    wait_until(start.done, "the boot", timeout=8)
            finally:
                link.unlink()
