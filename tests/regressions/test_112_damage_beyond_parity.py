"""Damage to different records on each replica of one block loses none of them."""

import pytest

from faults import damage
from harness.filler import make_filler_bytes
from harness.symptoms import check_symptom


def read_after_damage(cluster, bursts):
    """Each node shifts the (position, size) of bursts. Returns whether no record is lost."""
    lines = [make_filler_bytes(250).hex() for _ in range(400)]
    cluster.produce_lines("events", lines)
    cluster.verify_replicas()
    cluster.run_dev("stop", *cluster.node_ids)
    for node_id in cluster.node_ids:
        path, = cluster.get_data_directory(node_id).glob(damage.SEGMENTS)
        content = path.read_bytes()
        block_start = content.index(max(content.split(b"\xd7vr3"), key=len))
        for position, size in bursts:
            damage.overwrite_bytes(path, block_start + 10_000 * node_id + position, b"?" * size)
    cluster.start_nodes(cluster.node_ids)
    result = cluster.run_client("consume", "events", "--timeout=10s", expected_status=None)
    return result.stdout.splitlines() == lines


def test_two_short_bursts(start_fault_cluster):
    assert read_after_damage(start_fault_cluster(partition_count=1), [(0, 4), (9000, 4)])


# The time of a write decides where a block ends.
@pytest.mark.known_bug(112, is_race=True)
def test_burst_longer_than_the_parity(start_fault_cluster):
    has_all_records = read_after_damage(start_fault_cluster(partition_count=1), [(0, 9000)])
    with check_symptom():
        assert has_all_records
