"""Salvage reads the intact segments of a survivor that has lost its checkpoint."""

import pytest

from harness.commands import wait_until
from harness.faults.damage import CHECKPOINTS, zero_file
from harness.faults.node_faults import kill_nodes
from harness.scenarios.checkpoints import wait_for_checkpoint
from harness.scenarios.restored_groups import wait_for_status_text
from harness.scenarios.restores import wait_for_cluster_status
from harness.scenarios.salvaging import run_salvage
from harness.symptoms import check_symptom

pytestmark = pytest.mark.bug(134)

VALUES = [f"value-{index}" for index in range(100)]


def test_survivor_with_damaged_checkpoint_is_salvaged(start_fault_cluster):
    cluster = start_fault_cluster(6, 1, rack_count=3, checkpoint_interval="1s")
    cluster.run_admin("partition", "move", "events", 0, "--nodes", "4,5,6")
    cluster.produce_lines("events", VALUES)
    wait_for_checkpoint(cluster, 4)
    cluster.run_dev("kill", 5, 6)
    with kill_nodes(cluster, [4]):
        for path in cluster.get_data_directory(4).glob(CHECKPOINTS):
            zero_file(path, None)
    wait_for_cluster_status(cluster, live_node_count=4)
    result = run_salvage(cluster, cluster)
    with check_symptom():
        assert "no replica answers" not in result.stderr
    assert cluster.consume_lines("saved") == VALUES


def test_sole_member_without_checkpoint_needs_no_force(start_fault_cluster):
    cluster = start_fault_cluster(4, 1, 1, rack_count=3, checkpoint_interval="1s")
    cluster.run_admin("partition", "move", "events", 0, "--nodes", 4)
    cluster.produce_lines("events", VALUES)
    wait_until(lambda: cluster.list_replicas(4, "events")[0]["checkpoint_op"], "a checkpoint")
    with kill_nodes(cluster, [4]):
        for path in cluster.get_data_directory(4).glob(CHECKPOINTS):
            zero_file(path, None)
    wait_for_status_text(cluster, "checkpoint is lost")
    assert run_salvage(cluster, cluster).stderr == ""
    assert cluster.consume_lines("saved") == VALUES
