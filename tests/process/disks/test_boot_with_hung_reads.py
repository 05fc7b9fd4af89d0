"""A node boots on its other disk if one completes neither reads nor writes."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.commands import wait_until
from harness.faults.loop_disk import DISK_SIZE
from harness.preload import preload_library
from harness.scenarios.two_disks import run_two_disk_cluster

pytestmark = pytest.mark.bug(419)

SOURCE = r"""
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
// A pread blocks while the symbolic link $HUNG_DISK points to the file system of its descriptor.
ssize_t pread(int descriptor, void* bytes, size_t size, off_t position) {
  struct stat file, disk;
  while (!fstat(descriptor, &file) && !stat(getenv("HUNG_DISK"), &disk) &&
         file.st_dev == disk.st_dev)
    usleep(10000);
  return syscall(SYS_pread64, descriptor, bytes, size, position);
}
"""


def test_boot_gives_up_on_hung_reads(tmp_path, monkeypatch):
    (tmp_path / "block_reads.c").write_text(SOURCE)
    link = tmp_path / "hung-disk"
    monkeypatch.setenv("HUNG_DISK", str(link))
    preload_library(tmp_path / "block_reads.c", tmp_path, monkeypatch)
    with run_two_disk_cluster(tmp_path, DISK_SIZE, disk_failure_timeout="4s") as (cluster, disks):
        cluster.run_dev("kill", 1)
        link.symlink_to(disks[0].mount_point)
        with ThreadPoolExecutor() as executor, disks[0].block_writes():
            executor.submit(cluster.start_node, 1)
            try:
                wait_until(lambda: "event=disk_failed" in cluster.read_log(1), "the boot")
            finally:
                link.unlink()
