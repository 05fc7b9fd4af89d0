"""A file system on a loop device, which can stall, fail and lose its unsynced writes."""

import contextlib
import fcntl
import os
import struct
from collections.abc import Iterator
from pathlib import Path

from harness.commands import run_command, wait_until
from harness.faults.namespaces import enter_mount_namespace

DISK_SIZE = 256 << 20
EXT4 = ("mkfs.ext4", "-q", "-m0", "-b4096")
FIFREEZE = 0xC0045877
FITHAW = 0xC0045878
EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2


class LoopDisk:
    def __init__(self, mount_point: Path, size: int, mkfs_command: tuple[str, ...] = EXT4) -> None:
        enter_mount_namespace()
        self.mount_point = mount_point
        self.image_path = mount_point.resolve().with_suffix(".img")
        mount_point.mkdir(parents=True)
        with self.image_path.open("xb") as image:
            image.truncate(size)
        run_command(*mkfs_command, self.image_path)

    def mount(self) -> None:
        run_command("mount", "-o", "loop", self.image_path, self.mount_point)

    def unmount(self) -> None:
        """Waits while the disk is busy: Linux frees an io_uring after its process has exited."""
        def try_unmount() -> bool:
            result = run_command("umount", self.mount_point, expected_status=None)
            assert result.returncode == 0 or "target is busy" in result.stderr, result.stderr
            return result.returncode == 0

        if self.mount_point.is_mount():
            wait_until(try_unmount, f"the release of {self.mount_point}", timeout=10)

    def send_ioctl(self, request: int, argument: int = 0) -> None:
        """Refuses any file system that is not backed by image_path."""
        descriptor = os.open(self.mount_point, os.O_RDONLY)
        try:
            device = os.fstat(descriptor).st_dev
            path = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/loop/backing_file")
            if path.read_text().strip() != str(self.image_path):
                raise RuntimeError(f"{self.mount_point} is not backed by {self.image_path}")
            fcntl.ioctl(descriptor, request, struct.pack("I", argument))
        finally:
            os.close(descriptor)

    def shut_down(self) -> None:
        """Discards unsynced data and metadata. All I/O fails until the next mount."""
        self.send_ioctl(EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH)

    @contextlib.contextmanager
    def block_writes(self) -> Iterator[None]:
        self.send_ioctl(FIFREEZE)
        try:
            yield
        finally:
            self.send_ioctl(FITHAW)
