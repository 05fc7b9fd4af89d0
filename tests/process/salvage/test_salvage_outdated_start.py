"""Salvage starts at the start offset of the most recent survivor."""

import random

import pytest

from harness.scenarios.salvaging import run_salvage

pytestmark = pytest.mark.bug(140)

LINES = [f"value-{index}" for index in range(100)]
# Node 2 needs a state transfer of minutes for these.
LATER_LINES = [random.Random(index).randbytes(500).hex() for index in range(10_000)]


def test_undeleted_records_are_copied_beside_a_lagging_survivor(start_fault_cluster):
    cluster = start_fault_cluster(5, 1, 5, transfer_rate="64KiB")
    target_cluster = start_fault_cluster(1, 1, 1)
    cluster.produce_lines("events", LINES)
    cluster.run_client("partition", "delete-records", "events", 0, "--before=90")
    cluster.verify_replicas()
    cluster.run_dev("stop", 2)
    cluster.run_admin("partition", "undelete-records", "events", 0)
    cluster.produce_lines("events", LATER_LINES)
    cluster.run_dev("stop", 1)
    cluster.run_dev("kill", 3, 4, 5)
    cluster.start_nodes([1, 2])
    assert "Replicas read: 1,2." in run_salvage(cluster, target_cluster).stdout
    assert target_cluster.consume_lines("saved")[:len(LINES)] == LINES
