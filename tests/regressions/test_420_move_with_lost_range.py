"""A partition can move although no member has an intact copy of one range."""

import pytest

from faults.damage import SEGMENTS, zero_file
from faults.node_faults import kill_nodes
from harness.symptoms import check_symptom
from regressions.checkpoints import wait_for_checkpoint


@pytest.mark.known_bug(420)
def test_move_completes_despite_lost_range(start_fault_cluster):
    cluster = start_fault_cluster(4, 1, rack_count=3, checkpoint_interval="1s")
    cluster.run_admin("partition", "move", "events", 0, "--nodes", "1,2,3")
    cluster.produce_lines("events", ["value"])
    for node_id in (1, 2, 3):
        wait_for_checkpoint(cluster, node_id)
    with kill_nodes(cluster, [1, 2, 3]):
        for path in cluster.directory.glob(f"node-[123]/data/{SEGMENTS}"):
            zero_file(path, None)
    cluster.produce_lines("events", ["later"])
    result = cluster.run_admin("partition", "move", "events", 0, "--nodes", "2,3,4",
                               "--timeout=8s", expected_status=None)
    with check_symptom():
        assert result.returncode == 0, result.stderr
