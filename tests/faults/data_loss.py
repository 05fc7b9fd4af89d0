"""Faults after which a node counts as failed until the cluster has recovered."""

import random
import shutil

from faults import damage
from faults.cluster import FaultCluster
from faults.node_faults import kill_nodes
from faults.release_changes import get_version, list_formats
from harness.commands import VRLOG, run_command
from harness.upgrade import upgrade_node

REFUSED_STATUS = 78


def damage_node(cluster: FaultCluster, node_id: int, kind: str, generator: random.Random) -> None:
    data_directory = cluster.get_data_directory(node_id)
    binary = cluster.get_running_binary(node_id)
    with kill_nodes(cluster, [node_id]):
        damage.damage_directory(data_directory, kind, generator)
        run_command("sync", "--file-system", data_directory)
        # An earlier release rewrites only the part of a truncated WAL that its boot scans.
        if kind == "wal_truncated" and get_version(binary) < (1, 2, 2):
            upgrade_node(cluster, node_id, VRLOG)
            cluster.start_node(node_id)
            cluster.run_dev("kill", node_id)
            upgrade_node(cluster, node_id, binary)


def list_backup_formats(cluster: FaultCluster, node_id: int) -> list[int]:
    return [int(path.suffix[1:]) for path in cluster.get_node_directory(node_id).glob("backup.*")]


def back_up_node(cluster: FaultCluster, node_id: int) -> None:
    data_directory = cluster.get_data_directory(node_id)
    backup_directory = data_directory.with_name(f"backup.{cluster.get_format_floor()}")
    with kill_nodes(cluster, [node_id]):
        shutil.copytree(data_directory, backup_directory)


def restore_node(cluster: FaultCluster, node_id: int) -> None:
    """Restores and deletes the node's backup. A binary that is too old for it must refuse it."""
    backup_format, = list_backup_formats(cluster, node_id)
    data_directory = cluster.get_data_directory(node_id)
    backup_directory = data_directory.with_name(f"backup.{backup_format}")
    readable_formats = list_formats(cluster.get_running_binary(node_id))
    with kill_nodes(cluster, [node_id]):
        damage.restore_directory(backup_directory, data_directory)
        run_command("sync", "--file-system", data_directory)
        shutil.rmtree(backup_directory)
        if backup_format not in readable_formats:
            cluster.run_dev("start", node_id, expected_status=REFUSED_STATUS)
            upgrade_node(cluster, node_id, VRLOG)
