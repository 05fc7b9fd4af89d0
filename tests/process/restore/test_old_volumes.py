"""Old disks on a node whose disks or shard count have changed since the backup.

The nodes have the roles of test_old_disks.py.
"""

import pytest

from harness.faults import node_faults
from harness.faults.backups import Backup
from harness.faults.loop_disk import DISK_SIZE
from harness.faults.node_volumes import DIRECTORY_NAMES, mount_volumes
from harness.scenarios.old_disks import (LINES, SETTINGS, append_without_node_3,
                                         check_wait_for_node_2)
from harness.scenarios.volumes import list_directories, replace_setting


@pytest.fixture
def volumes(tmp_path):
    """Precede start_fault_cluster with it, so that the nodes end before the disks are unmounted."""
    with mount_volumes(tmp_path / "cluster-1/node-1", DISK_SIZE) as volumes:
        yield volumes


def test_witness_of_an_earlier_mount_point_is_no_proof(volumes, start_fault_cluster):
    cluster = start_fault_cluster(data_directories=",".join(DIRECTORY_NAMES), **SETTINGS)
    cluster.produce_lines("events", LINES[:1])
    original_paths = volumes.list_paths()
    disk = next(disk for disk in volumes.disks
                if [str(disk.mount_point)] == list_directories(cluster, "events"))
    with node_faults.kill_nodes(cluster, [1]):
        backup = Backup(disk.mount_point, "block_image", disk)
        volumes.move_to_spare_path(disk)
    append_without_node_3(cluster)
    volumes.assign_paths(original_paths)
    backup.restore_data()
    backup.delete_files()
    cluster.start_nodes([1, 3])
    check_wait_for_node_2(cluster)


@pytest.mark.parametrize("method", ["cp", "tar"])
@pytest.mark.parametrize("shard_count", [1, 3])
def test_backup_from_before_a_change_of_the_shard_count(start_fault_cluster, method, shard_count):
    cluster = start_fault_cluster(**SETTINGS)
    cluster.create_topic("other", 8)
    cluster.produce_lines("events", LINES[:1])
    with node_faults.kill_nodes(cluster, [1]):
        backup = Backup(cluster.get_data_directory(1), method)
        replace_setting(cluster, "shard_count", f"shard_count = {shard_count}")
    append_without_node_3(cluster)
    backup.restore_data()
    backup.delete_files()
    cluster.start_nodes([1, 3])
    check_wait_for_node_2(cluster)
