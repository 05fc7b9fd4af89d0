"""A boot that cannot read the WAL leaves its records for a later boot."""

import pytest

from harness.faults import damage
from harness.faults.read_faults import WHOLE_FILE
from harness.scenarios import wal_records

pytestmark = pytest.mark.bug(122)


def test_boot_fails_while_the_wal_is_unreadable(read_faults, start_fault_cluster):
    cluster = start_fault_cluster(partition_count=1, **wal_records.SETTINGS)
    node_ids = wal_records.append_on_majority(cluster)
    cluster.run_dev("kill", *node_ids)
    with read_faults.fail_reads({"*/wal": WHOLE_FILE}):
        for node_id in node_ids:
            result = cluster.run_dev("start", node_id, expected_status=1)
            assert "Input/output error" in result.stderr
    cluster.start_nodes(cluster.node_ids)
    assert cluster.consume_lines("events") == ["first", wal_records.VALUE]


def test_bad_block_is_not_overwritten(read_faults, start_fault_cluster):
    cluster = start_fault_cluster(partition_count=1, **wal_records.SETTINGS)
    node_ids = wal_records.append_on_majority(cluster)
    cluster.run_dev("kill", *node_ids)
    blocks = [wal_records.find_wal_block(cluster, node_id) for node_id in node_ids]
    for path, _ in blocks:
        damage.zero_wal_copies(path)
    with read_faults.fail_reads({str(path): range(position, position + damage.BLOCK_SIZE)
                                 for path, position in blocks}):
        cluster.start_nodes(cluster.node_ids)
        cluster.run_dev("stop", *cluster.node_ids)
    assert all("event=storage_damage_found" in cluster.read_log(node_id) for node_id in node_ids)
    cluster.start_nodes(cluster.node_ids)
    assert cluster.consume_lines("events") == ["first", wal_records.VALUE]
