"""Consecutive equal blocks that are damaged in different parts on the replicas are restored."""

import pytest

from harness.faults import damage
from harness.faults.node_faults import stop_nodes
from harness.filler import make_filler_bytes
from harness.scenarios.appends import append_values
from harness.scenarios.checkpoints import wait_for_checkpoint

pytestmark = pytest.mark.bug(112)


def test_copies_of_consecutive_blocks_are_combined(start_fault_cluster):
    cluster = start_fault_cluster(3, 1, config={"segment.bytes": "64MiB"})
    lines = [make_filler_bytes(150_000).hex() for _ in range(4)]
    for line in lines:
        append_values(cluster, 1, [line.encode()])
    for node_id in cluster.node_ids:
        wait_for_checkpoint(cluster, node_id)
    with stop_nodes(cluster, cluster.node_ids):
        for node_id, shift in {1: 60_000, 2: 20_000, 3: 20_000}.items():
            [path] = cluster.get_data_directory(node_id).glob(damage.SEGMENTS)
            for index in range(len(lines)):
                position = index * path.stat().st_size // len(lines) + shift
                damage.overwrite_bytes(path, position, b"?" * 20_000)
    assert cluster.consume_lines("events") == lines
