"""The backup of a node that a partition has left supplies its records after a decommission."""

import pytest

from harness.commands import wait_until
from harness.reboot import clear_machine_memory
from harness.scenarios.detached_disks import is_registered
from harness.scenarios.restored_groups import back_up_nodes
from harness.scenarios.restores import confirm_restores

pytestmark = pytest.mark.bug(170)


def test_former_member_supplies_records(start_fault_cluster):
    cluster = start_fault_cluster(5, 1, 1, rack_count=3)
    cluster.run_admin("partition", "move", "events", 0, "--nodes", 4)
    cluster.produce_lines("events", ["backed up"])
    backups = back_up_nodes(cluster, [4, 5], "replace")
    cluster.run_admin("partition", "move", "events", 0, "--nodes", 5)
    wait_until(lambda: not cluster.list_replicas(4, "events"), "the removal")
    cluster.run_admin("node", "decommission", 4)

    cluster.run_dev("kill", 4, 5)
    clear_machine_memory(cluster, [4, 5])
    for backup in backups:
        backup.restore_data()
    cluster.run_dev("start", 4, expected_status=None)
    wait_until(lambda: not cluster.is_running(4), "the refusal of node 4")
    assert "run `vrlog node recommission 4`" in cluster.read_log(4)
    cluster.run_admin("node", "recommission", 4)
    cluster.start_node(4)
    wait_until(lambda: is_registered(cluster, 4), "the registration of node 4")
    cluster.start_node(5)
    wait_until(lambda: "confirm-restore" in str(cluster.call_node(5, "node.status")), "the wait")
    confirm_restores(cluster, [5])
    assert cluster.consume_lines("events") == ["backed up"]
