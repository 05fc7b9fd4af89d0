"""Every node is restored from a backup."""

import pytest

from faults import node_faults
from faults.backups import Backup
from harness.commands import wait_until


@pytest.mark.parametrize("method", ["cp", "tar"])
def test_leftover_segments_replace_no_new_record(start_fault_cluster, method):
    """Both methods keep the segments that were created after the backup."""
    def confirm_restores():
        for node_id in cluster.node_ids:
            cluster.run_admin("node", "confirm-restore", node_id=node_id, expected_status=None)
        return cluster.is_recovered()

    cluster = start_fault_cluster(partition_count=1)
    cluster.produce_lines("events", ["kept"])
    with node_faults.stop_nodes(cluster, cluster.node_ids):
        backups = [Backup(cluster.get_data_directory(node_id), method)
                   for node_id in cluster.node_ids]
    for index in range(2):
        cluster.produce_lines("events", [f"lost {index}"])
        with node_faults.stop_nodes(cluster, cluster.node_ids):
            for backup in backups if index == 1 else []:
                backup.restore_data()
    wait_until(confirm_restores, "recovery")

    new_lines = [f"new {index}" for index in range(3)]
    for line in new_lines:
        cluster.produce_lines("events", [line])
    assert cluster.consume_lines("events") == ["kept", *new_lines]
    with node_faults.stop_nodes(cluster, cluster.node_ids):
        pass
    assert cluster.consume_lines("events") == ["kept", *new_lines]
    cluster.verify_replicas()
