"""Damage to different bytes on each replica of one block loses no record."""

import struct
import time

import pytest

from faults import damage
from harness.filler import make_filler_bytes
from harness.symptoms import check_symptom

LONG_BURST_SIZE = 9000


def list_blocks(cluster, node_id):
    """Returns the path, position and size of each whole block, by its range of offsets."""
    blocks = {}
    for path in cluster.get_data_directory(node_id).glob(damage.SEGMENTS):
        content, position = path.read_bytes(), 0
        while position + 41 <= len(content):
            size, start, end = struct.unpack_from(">Iqq", content, position + 21)
            blocks[range(start, end)] = path, position, size
            position += size
    return blocks


def read_after_damage(cluster, offset, list_bursts, timeout):
    """list_bursts(node_id) returns each position and size to damage in the block of offset."""
    cluster.verify_replicas()
    cluster.run_dev("stop", *cluster.node_ids)
    for node_id in cluster.node_ids:
        [(path, start, _)] = [block for offsets, block in list_blocks(cluster, node_id).items()
                              if offset in offsets]
        for position, size in list_bursts(node_id):
            damage.overwrite_bytes(path, start + position, b"?" * size)
    cluster.start_nodes(cluster.node_ids)
    return cluster.run_client("consume", "events", f"--timeout={timeout}",
                              expected_status=None).stdout.splitlines()


@pytest.mark.parametrize("list_bursts", [
    lambda node_id: [(10_000 * node_id, 4), (10_000 * node_id + 9000, 4)],
    lambda node_id: [(10_000 * (node_id - 1), LONG_BURST_SIZE)],
    lambda node_id: [(10_000 * min(node_id, 2), LONG_BURST_SIZE)],
], ids=["two_short_bursts", "long_bursts", "equal_long_burst_on_a_majority"])
def test_equal_blocks(start_fault_cluster, list_bursts):
    cluster = start_fault_cluster(partition_count=1)
    lines = [make_filler_bytes(100_000).hex()]
    cluster.produce_lines("events", lines)
    assert read_after_damage(cluster, 0, list_bursts, "60s") == lines


def find_offset_in_different_blocks(cluster):
    ranges = [offsets for node_id in cluster.node_ids
              for offsets, (_, _, size) in list_blocks(cluster, node_id).items() if size > 40_000]
    return next((offsets.start for offsets in ranges
                 if len({other for other in ranges if offsets.start in other}) == 3), None)


@pytest.mark.known_bug(112)
def test_blocks_with_different_boundaries(start_fault_cluster):
    cluster = start_fault_cluster(partition_count=1)
    lines = []
    deadline = time.monotonic() + 120
    while (offset := find_offset_in_different_blocks(cluster)) is None:
        assert time.monotonic() < deadline
        lines.append(make_filler_bytes(10_000).hex())
        cluster.produce_lines("events", lines[-1:])
    consumed_lines = read_after_damage(
        cluster, offset, lambda node_id: [(10_000 * node_id, LONG_BURST_SIZE)], "5s")
    with check_symptom():
        assert len(consumed_lines) == len(lines)
