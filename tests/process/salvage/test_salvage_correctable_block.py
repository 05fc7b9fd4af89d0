"""Salvage corrects a block with its parity before it calls records missing."""

import pytest

from harness.faults.damage import SEGMENTS, overwrite_bytes
from harness.faults.node_faults import kill_nodes
from harness.filler import make_filler_lines
from harness.scenarios.checkpoints import wait_for_checkpoint
from harness.scenarios.salvaging import lose_majority, run_salvage

pytestmark = pytest.mark.bug(132)

LINES = make_filler_lines(5000, 100)


def test_flipped_bit_omits_no_record(start_fault_cluster):
    cluster = start_fault_cluster(3, 1, checkpoint_interval="1s", scrub_interval=None)
    target_cluster = start_fault_cluster(1, 1, 1)
    cluster.produce_lines("events", LINES)
    wait_for_checkpoint(cluster, 1)
    lose_majority(cluster)
    # The next process has no record in memory.
    with kill_nodes(cluster, [1]):
        pass
    path = min(cluster.get_data_directory(1).glob(SEGMENTS))
    position = path.stat().st_size // 4
    overwrite_bytes(path, position, bytes([path.read_bytes()[position] ^ 1]))
    assert "Missing:" not in run_salvage(cluster, target_cluster).stdout
    assert target_cluster.consume_lines("saved") == LINES
