"""Snapshots of a machine that include its tmpfs."""

import contextlib

from harness.faults.backups import Backup
from harness.reboot import list_witness_files


@contextlib.contextmanager
def revert_machine(cluster, node_id):
    """Undoes the block's changes to the loop disk and witness. The node is stopped at both ends."""
    data_directory = cluster.get_data_directory(node_id)
    witnesses = {path: path.read_bytes() for path in list_witness_files(data_directory)}
    backup = Backup(data_directory, "block_image", cluster.disks[node_id])
    yield
    backup.restore_data()
    backup.delete_files()
    for path, content in witnesses.items():
        path.write_bytes(content)
