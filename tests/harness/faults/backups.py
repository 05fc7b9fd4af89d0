"""Backups of a node's disk, taken and restored with the tools that operators use."""

from pathlib import Path

from harness.commands import run_command
from harness.faults import damage
from harness.faults.loop_disk import LoopDisk

# These keep the inode and birth time of every file, so nothing on the disk shows the restore.
# "cp" also keeps the files that were created after the backup, as does "tar".
IN_PLACE_METHODS = ["cp", "rsync_inplace"]
FILE_METHODS = [*IN_PLACE_METHODS, "rsync", "tar", "replace"]
# "block_image" requires a LoopDisk.
METHODS = [*FILE_METHODS, "block_image"]


class Backup:
    """Copies data_directory unless a backup has that name. It can be restored repeatedly."""

    def __init__(self, data_directory: Path, method: str, disk: LoopDisk | None = None,
                 name: str = "backup", is_running: bool = False) -> None:
        """With is_running, files that change or vanish during a file copy are no error."""
        if method not in METHODS or (method == "block_image" and disk is None):
            raise ValueError(f"method={method} is not available with disk={disk}")
        self.data_directory = data_directory
        self.method = method
        self.disk = disk if method == "block_image" else None
        self.path = data_directory.with_name(name)
        if self.path.exists():
            return
        expected_status = None if is_running else 0
        if self.disk and is_running:
            with self.disk.block_writes():
                run_command("cp", "--sparse=always", self.disk.image_path, self.path)
        elif self.disk:
            copy_image(self.disk, self.disk.image_path, self.path)
        elif method == "tar":
            run_command("tar", "--create", "--file", self.path, "--directory", data_directory, ".",
                        expected_status=expected_status)
        else:
            run_command("cp", "-a", f"{data_directory}/.", self.path,
                        expected_status=expected_status)

    def restore_data(self) -> None:
        source, target = self.path, self.data_directory
        if self.disk:
            copy_image(self.disk, source, self.disk.image_path)
        elif self.method == "cp":
            run_command("cp", "-a", f"{source}/.", f"{target}/")
        elif self.method == "tar":
            run_command("tar", "--extract", "--file", source, "--directory", target)
        elif self.method == "replace":
            damage.restore_directory(source, target)
        else:
            # By default rsync skips a file that changed within the second of its backup.
            run_command("rsync", "-a", "--delete", "--modify-window=-1",
                        *(["--inplace"] if self.method == "rsync_inplace" else []),
                        f"{source}/", f"{target}/")

    def restore_files(self, pattern: str) -> None:
        """Copies only the matches of a glob pattern, in place. The backup must be a directory."""
        for path in self.path.glob(pattern):
            run_command("cp", "-a", "--parents", path.relative_to(self.path), self.data_directory,
                        cwd=self.path)

    def delete_files(self) -> None:
        damage.delete_path(self.path)


def copy_image(disk: LoopDisk, source: Path, target: Path) -> None:
    disk.unmount()
    run_command("cp", "--sparse=always", source, target)
    disk.mount()
