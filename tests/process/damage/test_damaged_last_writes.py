"""Damage in the last WAL writes is not taken for a torn write, also after a reboot."""

import pytest

from harness.faults import damage
from harness.faults.produce_connection import append_record
from harness.reboot import clear_machine_memory
from harness.releases.release_binaries import OLDEST_FORMAT, OLDEST_RELEASE
from harness.scenarios import wal_records
from harness.scenarios.formats import revert_to_format

pytestmark = pytest.mark.bug(111)


def zero_last_writes(cluster, later_write_count=5):
    """Reboots a majority after it has acknowledged a record. Returns the WAL path of each node."""
    node_ids = wal_records.append_on_majority(cluster, later_write_count)
    cluster.run_dev("kill", *cluster.node_ids)
    clear_machine_memory(cluster, cluster.node_ids)
    paths = {}
    for node_id in node_ids:
        path, start = wal_records.find_wal_block(cluster, node_id)
        paths[node_id] = path
        damage.overwrite_bytes(path, start, bytes(wal_records.find_wal_head(path, start) - start))
    return paths


@pytest.mark.parametrize("replica_count", [1, 3])
def test_copies_restore_the_writes(start_fault_cluster, replica_count):
    cluster = start_fault_cluster(partition_count=1, replica_count=replica_count,
                                  **wal_records.SETTINGS)
    zero_last_writes(cluster, later_write_count=0)
    cluster.start_nodes(cluster.node_ids)
    assert cluster.consume_lines("events") == ["first", wal_records.VALUE]


def test_previous_release_takes_no_copied_write_for_a_torn_one(start_fault_cluster):
    """That release reads no copies, so it must not trust the end position."""
    cluster = start_fault_cluster(1, 1, 1, **wal_records.SETTINGS)
    revert_to_format(cluster, OLDEST_FORMAT)
    zero_last_writes(cluster, later_write_count=0)
    result = cluster.run_dev("start", "--binary", OLDEST_RELEASE, 1, expected_status=None)
    assert "lost writes" in result.stderr
    assert append_record(cluster, 1) != 0


@pytest.mark.parametrize("replica_count", [1, 3])
def test_group_reuses_no_offset(start_fault_cluster, replica_count):
    cluster = start_fault_cluster(partition_count=1, replica_count=replica_count,
                                  **wal_records.SETTINGS)
    paths = zero_last_writes(cluster)
    for path in paths.values():
        damage.zero_wal_copies(path)
    node_ids = list(paths)
    cluster.start_nodes(cluster.node_ids)
    for _ in range(2):
        assert append_record(cluster, node_ids[0]) != 0
    wal_records.wait_for_reason(cluster, node_ids[0], "it needs")
