"""Damage to different bytes on each replica of one block loses no record."""

import struct

import pytest

from harness.faults import damage
from harness.faults.node_faults import kill_nodes, stop_nodes
from harness.filler import make_filler_bytes
from harness.symptoms import check_symptom

pytestmark = pytest.mark.bug(112)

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
    """list_bursts(node_id) returns each position and size to damage in the block of offset.

    An offset of None selects the largest block.
    """
    cluster.verify_replicas()
    cluster.run_dev("stop", *cluster.node_ids)
    for node_id in cluster.node_ids:
        blocks = [block for offsets, block in list_blocks(cluster, node_id).items()
                  if offset is None or offset in offsets]
        path, start, _ = max(blocks, key=lambda block: block[2])
        for position, size in list_bursts(node_id):
            damage.overwrite_bytes(path, start + position, b"?" * size)
    cluster.start_nodes(cluster.node_ids)
    return cluster.run_client("consume", "events", f"--timeout={timeout}",
                              expected_status=None).stdout.splitlines()


def list_short_bursts(node_id):
    return [(10_000 * node_id, 4), (10_000 * node_id + 9000, 4)]


def test_two_short_bursts(start_fault_cluster):
    cluster = start_fault_cluster(partition_count=1)
    lines = [make_filler_bytes(250).hex() for _ in range(400)]
    cluster.produce_lines("events", lines)
    assert read_after_damage(cluster, None, list_short_bursts, "10s") == lines


@pytest.mark.parametrize("list_bursts", [
    list_short_bursts,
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


def append_staggered_blocks(cluster):
    """Returns the appended lines.

    Each node checkpoints at another offset. After a kill, it writes all later records at once.
    """
    short_lines = [f"before the stop of node {node_id}" for node_id in cluster.node_ids]
    for node_id, line in zip(cluster.node_ids, short_lines):
        cluster.produce_lines("events", [line])
        cluster.wait_until_recovered()
        cluster.run_dev("stop", node_id)
        cluster.start_node(node_id)
        cluster.wait_until_recovered()
    long_lines = [make_filler_bytes(10_000).hex() for _ in range(7)]
    for line in long_lines:
        cluster.produce_lines("events", [line])
    cluster.verify_replicas()
    for restart_nodes in (kill_nodes, stop_nodes):
        with restart_nodes(cluster, cluster.node_ids):
            pass
        cluster.wait_until_recovered()
    return short_lines + long_lines


@pytest.mark.known_bug(112)
def test_blocks_with_different_boundaries(start_fault_cluster):
    cluster = start_fault_cluster(partition_count=1, checkpoint_interval="1h")
    lines = []
    # A periodic write can split the long records, so an attempt can fail.
    while (offset := find_offset_in_different_blocks(cluster)) is None:
        assert len(lines) < 100, "no offset is in three different blocks"
        lines += append_staggered_blocks(cluster)
    consumed_lines = read_after_damage(
        cluster, offset, lambda node_id: [(10_000 * node_id, LONG_BURST_SIZE)], "5s")
    with check_symptom():
        assert consumed_lines == lines
