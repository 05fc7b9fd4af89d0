"""`node confirm-restore` leaves a damaged replica with the only copy of records to salvage."""

import pytest

from harness.commands import wait_until
from harness.faults.damage import damage_directory
from harness.faults.node_faults import kill_nodes
from harness.scenarios.restored_groups import wait_for_status_text
from harness.scenarios.salvaging import run_salvage
from harness.scenarios.segment_damage import OPTIONS, fill_segments, list_segments

pytestmark = pytest.mark.bug(161)


def test_sole_replica_without_durable_record_can_be_salvaged(start_fault_cluster):
    cluster = start_fault_cluster(4, replica_count=1, rack_count=3, **OPTIONS)
    cluster.run_admin("partition", "move", "events", 0, "--nodes", 4)
    lines = fill_segments(cluster, 2)
    wait_until(lambda: len(list_segments(cluster, 4)) >= 2, "a complete segment")
    with kill_nodes(cluster, [4]):
        damage_directory(cluster.get_data_directory(4), "all_record_copies_zeroed", None)
    wait_for_status_text(cluster, "records that no running member has")
    for _ in range(2):
        output = cluster.run_admin("node", "confirm-restore", node_id=4).stdout
        assert "Confirmed 0 waiting replicas" in output
        assert "it needs `vrlog partition salvage`" in output
    assert not list(cluster.get_data_directory(4).glob("*/*.unverified-*"))
    result = run_salvage(cluster, cluster)
    assert result.returncode == 0, result.stderr
    saved_lines = cluster.consume_lines("saved")
    assert saved_lines
    assert saved_lines == lines[:len(saved_lines)]
