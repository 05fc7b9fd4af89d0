"""Restores that take a whole group back."""

import pytest

from harness.reboot import clear_machine_memory
from harness.scenarios.restored_groups import back_up_nodes, wait_for_status_text


@pytest.mark.parametrize("method", ["cp", "replace"])
@pytest.mark.parametrize("node_ids", [[4], [4, 5, 6]], ids=["sole", "all"])
def test_restored_members_wait_until_the_loss_is_confirmed(start_fault_cluster, node_ids, method):
    cluster = start_fault_cluster(6, 1, len(node_ids), rack_count=3, cold_start_quorum="majority")
    cluster.run_admin("partition", "move", "events", 0, "--nodes", ",".join(map(str, node_ids)))
    cluster.produce_lines("events", ["kept"])
    backups = back_up_nodes(cluster, node_ids, method)
    cluster.produce_lines("events", ["lost"])
    cluster.run_dev("kill", *node_ids)
    for backup in backups:
        backup.restore_data()
    cluster.start_nodes(node_ids)

    wait_for_status_text(cluster, "node confirm-restore")
    cluster.run_client("produce", "events", "--timeout=3s", input_text="refused\n",
                       expected_status=1)
    assert not cluster.has_primary(node_ids, "events")
    outputs = [cluster.run_admin("node", "confirm-restore", node_id=node_id).stdout
               for node_id in node_ids]
    assert outputs[0].split()[-3:] == ["events", "0", "1"]
    cluster.wait_until_recovered()
    cluster.produce_lines("events", ["new"])
    assert [line for line in cluster.consume_lines("events") if line != "refused"] == [
        "kept", "new"]


def test_restored_control_group_changes_nothing_until_it_is_recovered(start_fault_cluster):
    control_ids = [1, 2, 3]
    cluster = start_fault_cluster(6, 1, rack_count=3)
    cluster.run_admin("partition", "move", "events", 0, "--nodes", "4,5,6")
    backups = back_up_nodes(cluster, control_ids, "replace")
    cluster.create_topic("later")
    cluster.run_admin("partition", "move", "later", 0, "--nodes", "4,5,6")
    cluster.produce_lines("later", ["kept"])
    cluster.run_dev("kill", *control_ids)
    clear_machine_memory(cluster, control_ids)
    for backup in backups:
        backup.restore_data()
    cluster.start_nodes(control_ids)
    for node_id in control_ids:
        cluster.run_admin("node", "confirm-restore", node_id=node_id)

    wait_for_status_text(cluster, "cluster recover-metadata")
    refusal = cluster.run_admin("topic", "create", "other", node_id=4, expected_status=1)
    assert "cluster recover-metadata" in refusal.stderr
    cluster.run_admin("cluster", "recover-metadata", node_id=4)
    cluster.wait_until_recovered()
    cluster.create_topic("other")
    cluster.run_admin("topic", "delete", "other", "--purge")
    assert cluster.consume_lines("later") == ["kept"]
    cluster.verify_replicas()
