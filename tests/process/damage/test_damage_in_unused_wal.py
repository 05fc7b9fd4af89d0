"""Damage beyond the head of the WAL does not make a damaged member of a node that crashes."""

import pytest

from harness.faults import damage
from harness.faults.node_faults import kill_nodes
from harness.scenarios import wal_records

pytestmark = pytest.mark.bug(222)


def test_damage_beyond_the_head_loses_nothing(start_fault_cluster):
    cluster = start_fault_cluster(1, 1, 1, **wal_records.SETTINGS)
    wal_records.append_on_majority(cluster)
    with kill_nodes(cluster, [1]):
        path, position = wal_records.find_wal_block(cluster, 1)
        head = wal_records.find_wal_head(path, position)
        damage.overwrite_bytes(path, head, b"?" * (path.stat().st_size - head))
    cluster.produce_lines("events", ["later"], "--timeout=20s")
    assert cluster.consume_lines("events") == ["first", wal_records.VALUE, "later"]
    assert not cluster.list_replicas(1, "events")[0]["is_damaged"]
