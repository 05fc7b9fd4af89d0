"""A node with several loop disks, and what an operator or a failure can do to them."""

import contextlib
import json
import re
from collections.abc import Iterator
from pathlib import Path

from harness.commands import VRLOG, run_command
from harness.faults.loop_disk import EXT4, LoopDisk

DIRECTORY_NAMES = ("a", "b", "c")


class NodeVolumes:
    """Methods that mount or unmount a disk require a stopped node."""

    def __init__(self, node_directory: Path, disk_size: int) -> None:
        self.config_path = node_directory / "node.toml"
        self.disks = [LoopDisk(node_directory / name, disk_size) for name in DIRECTORY_NAMES]
        self.spare_path = node_directory / "spare"
        self.spare_path.mkdir()

    def mount_disks(self) -> None:
        for disk in self.disks:
            disk.unmount()
            disk.mount()

    def unmount_disks(self) -> None:
        for disk in self.disks:
            disk.unmount()

    def list_mounted_disks(self) -> list[LoopDisk]:
        return [disk for disk in self.disks if disk.mount_point.is_mount()]

    def replace_setting(self, name: str, value: object) -> None:
        self.config_path.write_text(re.sub(
            rf"(?m)^{name} = .*$", f"{name} = {json.dumps(value, default=str)}",
            self.config_path.read_text()))

    def list_paths(self) -> list[Path]:
        """Returns the mount point of each disk, and then the unused one."""
        return [*(disk.mount_point for disk in self.disks), self.spare_path]

    def assign_paths(self, paths: list[Path]) -> None:
        """Mounts every disk as in a result of list_paths, and lists them in that order."""
        self.unmount_disks()
        *mount_points, self.spare_path = paths
        for disk, path in zip(self.disks, mount_points, strict=True):
            disk.mount_point = path
        self.mount_disks()
        self.replace_setting("data_directories", mount_points)

    def move_to_spare_path(self, disk: LoopDisk) -> None:
        paths = self.list_paths()
        paths[self.disks.index(disk)], paths[-1] = self.spare_path, disk.mount_point
        self.assign_paths(paths)

    def replace_disk(self, disk: LoopDisk) -> None:
        disk.unmount()
        run_command(*EXT4, "-F", disk.image_path)
        disk.mount()
        run_command(VRLOG, "node", "add-disk", disk.mount_point, "--config", self.config_path)


@contextlib.contextmanager
def mount_volumes(node_directory: Path, disk_size: int) -> Iterator[NodeVolumes]:
    volumes = NodeVolumes(node_directory, disk_size)
    try:
        volumes.mount_disks()
        yield volumes
    finally:
        volumes.unmount_disks()
        for disk in volumes.disks:
            disk.image_path.unlink()
