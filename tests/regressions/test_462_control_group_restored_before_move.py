"""A control majority that is restored to before `cluster set-control-nodes` can be confirmed."""

import pytest

from faults.test_restored_groups import back_up_nodes
from harness.commands import wait_until
from harness.symptoms import check_symptom
from regressions.restores import restore_nodes


@pytest.mark.known_bug(462)
def test_control_group_resumes(start_fault_cluster):
    def confirm_and_check_quorum():
        for node_id in (3, 4):
            cluster.call_node(node_id, "node.confirm_restore")
        return cluster.has_primary([2, 3, 4], "__control") and cluster.list_replicas(4, "__control")

    cluster = start_fault_cluster(4, 1, rack_count=3)
    backups = back_up_nodes(cluster, [3, 4], "replace")
    cluster.run_admin("cluster", "set-control-nodes", "--control-nodes=2,3,4")
    wait_until(lambda: not cluster.list_replicas(1, "__control"), "the removal")
    restore_nodes(cluster, [3, 4], backups)
    with check_symptom():
        wait_until(confirm_and_check_quorum, "a control quorum", 10)
