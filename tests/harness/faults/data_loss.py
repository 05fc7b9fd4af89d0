"""Faults after which a node counts as failed until the cluster has recovered."""

import random
import time
from pathlib import Path

from harness.commands import VRLOG, run_command, wait_until
from harness.faults import damage
from harness.faults.backups import Backup
from harness.faults.cluster import FaultCluster
from harness.faults.node_faults import kill_nodes
from harness.faults.release_changes import list_formats
from harness.reboot import clear_machine_memory
from harness.upgrade import get_linked_binary, upgrade_node

REFUSED_STATUS = 78
ATTESTATION_DELAY_SECONDS = 15


def damage_node(cluster: FaultCluster, node_id: int, kind: str, generator: random.Random) -> None:
    data_directory = cluster.get_data_directory(node_id)
    with kill_nodes(cluster, [node_id]):
        damage.damage_directory(data_directory, kind, generator)
        run_command("sync", "--file-system", data_directory)


def find_backup(cluster: FaultCluster, node_id: int) -> Path | None:
    """Its name is backup.FORMAT.METHOD."""
    return next(cluster.get_node_directory(node_id).glob("backup.*"), None)


def back_up_node(cluster: FaultCluster, node_id: int, method: str) -> None:
    name = f"backup.{cluster.get_format_floor()}.{method}"
    with kill_nodes(cluster, [node_id]):
        Backup(cluster.get_data_directory(node_id), method, cluster.disks.get(node_id), name)


def restore_node(cluster: FaultCluster, node_id: int, is_rebooted: bool) -> None:
    """Restores and deletes the node's backup. A binary that is too old for it must refuse it."""
    path = find_backup(cluster, node_id)
    assert path, f"{node_id=} has no backup"
    _, backup_format, method = path.name.split(".")
    data_directory = cluster.get_data_directory(node_id)
    backup = Backup(data_directory, method, cluster.disks.get(node_id), path.name)
    binary = get_linked_binary(cluster, node_id)
    with kill_nodes(cluster, [node_id]):
        backup.restore_data()
        backup.delete_files()
        run_command("sync", "--file-system", data_directory)
        if is_rebooted:
            clear_machine_memory(cluster, [node_id])
        is_refused = int(backup_format) not in list_formats(binary)
        if is_refused:
            cluster.run_dev("start", node_id, expected_status=REFUSED_STATUS)
            upgrade_node(cluster, node_id, VRLOG)


def attest_if_awaited(cluster: FaultCluster, rebooted_ids: list[int]) -> bool:
    """A member that lost its replica cannot help rebooted_ids to a proof, so they wait.

    Returns whether the status asked for an attestation. No disk of rebooted_ids may be old.
    """
    if not rebooted_ids:
        return False
    deadline = time.monotonic() + ATTESTATION_DELAY_SECONDS
    wait_until(lambda: cluster.is_recovered() or time.monotonic() > deadline, "recovery")
    if "attest-disk" not in cluster.run_admin("cluster", "status", expected_status=None).stdout:
        return False
    # The last node runs the current build. Nodes of earlier releases refuse, and need no proof.
    cluster.run_admin("node", "attest-disk", *rebooted_ids, node_id=cluster.node_ids[-1],
                      expected_status=None)
    return True
