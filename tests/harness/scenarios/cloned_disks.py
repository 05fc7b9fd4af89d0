"""Clones of a disk."""

import contextlib
import shutil

from harness.faults.backups import copy_image
from harness.faults.cluster import FaultCluster
from harness.faults.loop_disk import DISK_SIZE, LoopDisk
from harness.ports import reserve_ports


@contextlib.contextmanager
def clone_node_1(cluster):
    """Yields a directory with that node alone, stopped and on other ports."""
    with reserve_ports(100) as base_port:
        clone = FaultCluster(cluster.directory.with_name("clone"), base_port)
        disk = LoopDisk(clone.get_data_directory(1), DISK_SIZE)
        with cluster.disks[1].block_writes():
            copy_image(disk, cluster.disks[1].image_path, disk.image_path)
        config = (cluster.get_node_directory(1) / "node.toml").read_text()
        for index in range(3):
            config = config.replace(f'address = "127.0.0.1:{cluster.base_port + index}"',
                                    f'address = "127.0.0.1:{base_port + index}"')
        (clone.get_node_directory(1) / "node.toml").write_text(config)
        shutil.copy(cluster.directory / "layout.json", clone.directory)
        try:
            yield clone
        finally:
            clone.run_dev("kill", 1)
            disk.unmount()
            disk.image_path.unlink()
