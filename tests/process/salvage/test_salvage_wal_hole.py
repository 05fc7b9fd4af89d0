"""Salvage copies the entries around a damaged one, and reports exactly its offsets."""

import pytest

from harness.faults.damage import overwrite_bytes, zero_wal_copies
from harness.faults.node_faults import kill_nodes
from harness.scenarios.salvaging import lose_majority, run_salvage

pytestmark = pytest.mark.bug(133)

VALUES = [f"value-{index}" for index in range(10)]


def test_damaged_entry_omits_only_its_records(start_fault_cluster):
    cluster = start_fault_cluster(3, 1, checkpoint_interval="24h", shard_count=1)
    target_cluster = start_fault_cluster(1, 1, 1)
    for value in VALUES:
        cluster.produce_lines("events", [value])
        cluster.verify_replicas()
    lose_majority(cluster)
    with kill_nodes(cluster, [1]):
        path = cluster.get_data_directory(1) / "shard-0/wal"
        overwrite_bytes(path, path.read_bytes().index(b"value-5"), b"?")
        zero_wal_copies(path)
        # Salvage would otherwise find the record in a segment that was written meanwhile.
        for segment_path in path.parent.glob("16-0/segments/*"):
            segment_path.unlink()
    report = run_salvage(cluster, target_cluster).stdout
    copied_values = target_cluster.consume_lines("saved")
    # A slow disk can still have joined neighbouring entries in the damaged write.
    missing = [index for index, value in enumerate(VALUES) if value not in copied_values]
    assert 0 < missing[0] <= 5 <= missing[-1] < 9
    assert copied_values == VALUES[:missing[0]] + VALUES[missing[-1] + 1:]
    assert f"no survivor can read offsets [{missing[0]}, {missing[-1] + 1})" in report
