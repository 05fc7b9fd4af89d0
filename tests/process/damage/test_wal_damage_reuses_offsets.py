"""A majority that has lost completed WAL writes of unknown content waits for the operator."""

import pytest

from harness.faults import damage, node_faults
from harness.faults.produce_connection import append_record
from harness.reboot import clear_machine_memory
from harness.scenarios import wal_records

pytestmark = pytest.mark.bug(123)


def boot_with_lost_writes(cluster):
    """Returns the nodes that have lost the write of an acknowledged record, and the next."""
    node_ids = wal_records.append_on_majority(cluster)
    cluster.run_dev("kill", *cluster.node_ids)
    clear_machine_memory(cluster, cluster.node_ids)
    for node_id in node_ids:
        wal_records.destroy_entry(cluster, node_id)
    cluster.start_nodes(cluster.node_ids)
    # The second boot finds the damage only in the durable records.
    with node_faults.kill_nodes(cluster, node_ids):
        pass
    return node_ids


@pytest.mark.parametrize("replica_count", [1, 3])
def test_majority_waits(start_fault_cluster, replica_count):
    """A later entry of the group can name the lost one, so the reason has two forms."""
    cluster = start_fault_cluster(partition_count=1, replica_count=replica_count,
                                  **wal_records.SETTINGS)
    node_ids = boot_with_lost_writes(cluster)
    for node_id in node_ids:
        assert append_record(cluster, node_id) != 0
        wal_records.wait_for_reason(cluster, node_id, "it needs")


def damage_wal_end(cluster, node_id):
    """The damage hits no entry, but leaves no proof of that."""
    path, start = wal_records.find_wal_block(cluster, node_id)
    zeros = bytes(damage.BLOCK_SIZE)
    damage.overwrite_bytes(path, wal_records.find_wal_head(path, start), zeros)
    for end_path in path.parent.glob("end-position"):
        damage.overwrite_bytes(end_path, 0, zeros)


@pytest.mark.parametrize("damage_wal", [wal_records.destroy_entry, damage_wal_end])
def test_dev_command_accepts_no_loss_by_itself(start_fault_cluster, damage_wal):
    cluster = start_fault_cluster(1, 1, 1, **wal_records.SETTINGS)
    wal_records.append_on_majority(cluster)
    cluster.run_dev("kill", 1)
    damage_wal(cluster, 1)
    assert "its WAL has lost writes" in cluster.run_dev("start", 1, expected_status=1).stderr
    assert append_record(cluster, 1) != 0
    cluster.run_admin("node", "confirm-restore")
    cluster.produce_lines("events", ["accepted"])


def test_sole_member_waits_until_the_loss_is_confirmed(start_fault_cluster):
    cluster = start_fault_cluster(partition_count=1, replica_count=1, **wal_records.SETTINGS)
    node_id, = wal_records.append_on_majority(cluster)
    with node_faults.kill_nodes(cluster, [node_id]):
        damage_wal_end(cluster, node_id)
    assert append_record(cluster, node_id) != 0
    wal_records.wait_for_reason(cluster, node_id, "confirm-restore")
    cluster.run_admin("node", "confirm-restore", node_id=node_id)
    assert append_record(cluster, node_id) == 0
