"""A group that is restored to before a change of its members resumes once it is confirmed."""

import pytest

from faults.test_restored_groups import back_up_nodes
from harness.commands import wait_until
from harness.symptoms import check_symptom
from regressions.restores import confirm_restores, restore_nodes

RESTORED_IDS = [4, 5, 6, 7]


@pytest.mark.known_bug(437, is_race=True)
def test_partition_restored_to_before_move_resumes(start_fault_cluster):
    cluster = start_fault_cluster(7, 1, rack_count=3)
    cluster.run_admin("partition", "move", "events", 0, "--nodes", "5,6,4")
    cluster.produce_lines("events", ["kept"])
    backups = back_up_nodes(cluster, RESTORED_IDS, "replace")
    cluster.run_admin("partition", "move", "events", 0, "--from", 4, "--to", 7)
    restore_nodes(cluster, RESTORED_IDS, backups)
    for node_id in RESTORED_IDS:
        wait_until(lambda: "error" not in cluster.call_node(node_id, "cluster.sync_metadata"),
                   "the later assignment")
    confirm_restores(cluster, RESTORED_IDS)
    with check_symptom():
        assert cluster.consume_lines("events", "--timeout=8s") == ["kept"]
