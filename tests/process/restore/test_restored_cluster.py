"""Every node is restored from a backup."""

import pytest

from harness.commands import wait_until
from harness.faults import node_faults
from harness.faults.backups import Backup


def append_and_checkpoint(cluster, lines):
    def list_ops(key):
        return [cluster.list_replicas(node_id, "events")[0][key] for node_id in cluster.node_ids]

    previous_op = max(list_ops("applied_op"))
    cluster.produce_lines("events", lines)
    wait_until(lambda: len(set(list_ops("end_offset"))) == 1
               and min(list_ops("checkpoint_op")) > previous_op, "checkpoints")


def back_up_nodes(cluster, method, name):
    with node_faults.stop_nodes(cluster, cluster.node_ids):
        return [Backup(cluster.get_data_directory(node_id), method, name=name)
                for node_id in cluster.node_ids]


def restore_nodes(cluster, backups):
    def confirm_restores():
        for node_id in cluster.node_ids:
            cluster.run_admin("node", "confirm-restore", node_id=node_id, expected_status=None)
        return cluster.is_recovered()

    with node_faults.stop_nodes(cluster, cluster.node_ids):
        for backup in backups:
            backup.restore_data()
    wait_until(confirm_restores, "recovery")


@pytest.mark.parametrize("method", ["cp", "tar"])
def test_leftover_segments_replace_no_record(start_fault_cluster, method):
    """Both methods keep the segments that were created after the backup."""
    cluster = start_fault_cluster(partition_count=1, checkpoint_interval="200ms")
    cluster.produce_lines("events", ["kept"])
    early_backups = back_up_nodes(cluster, method, "early")
    old_lines = [f"old {index}" for index in range(3)]
    for line in old_lines:
        append_and_checkpoint(cluster, [line])
    late_backups = back_up_nodes(cluster, method, "late")
    cluster.produce_lines("events", ["lost"])

    restore_nodes(cluster, early_backups)
    expected_lines = ["kept"]
    for line in ("new 0", "new 1"):
        append_and_checkpoint(cluster, [line])
        expected_lines.append(line)
        assert cluster.consume_lines("events") == expected_lines
        # Each boot starts a segment.
        with node_faults.stop_nodes(cluster, cluster.node_ids):
            pass
    assert cluster.consume_lines("events") == expected_lines

    restore_nodes(cluster, late_backups)
    assert cluster.consume_lines("events") == ["kept", *old_lines]
    cluster.verify_replicas()
