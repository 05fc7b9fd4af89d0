"""Disks on which no checkpoint finds space."""

import contextlib
import os
import threading

from harness.commands import wait_until
from harness.faults.node_faults import fill_disks


@contextlib.contextmanager
def keep_disks_full(cluster, node_ids):
    """Another program takes every block that becomes free, including those of the reserves."""
    disks = [cluster.disks[node_id] for node_id in node_ids]
    is_done = threading.Event()

    def take_free_blocks():
        while not is_done.wait(0.05):
            for disk in disks:
                with (disk.mount_point / "log").open("ab", buffering=0) as file:
                    with contextlib.suppress(OSError):
                        while True:
                            os.posix_fallocate(file.fileno(), file.seek(0, os.SEEK_END), 4096)

    thread = threading.Thread(target=take_free_blocks)
    with fill_disks(cluster, node_ids):
        thread.start()
        try:
            wait_until(lambda: all("event=disk_full" in cluster.read_log(node_id)
                                   for node_id in node_ids), "full disks")
            yield
        finally:
            is_done.set()
            thread.join()
            for disk in disks:
                (disk.mount_point / "log").unlink(missing_ok=True)
