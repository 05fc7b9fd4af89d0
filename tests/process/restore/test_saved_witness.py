"""`vrlog node save-witness` carries a stopped node's proof of freshness across a reboot."""

import pytest

from harness.commands import VRLOG, run_command
from harness.reboot import clear_machine_memory
from harness.scenarios.appends import append_values

pytestmark = pytest.mark.bug(413)


def save_witness(cluster, node_id, expected_status):
    config_path = cluster.get_node_directory(node_id) / "node.toml"
    return run_command(VRLOG, "node", "save-witness", "--config", config_path,
                       expected_status=expected_status)


def test_rebooted_member_serves_although_another_has_failed_meanwhile(start_fault_cluster):
    cluster = start_fault_cluster(partition_count=1)
    primary = cluster.query_admin("cluster", "status")["control_primary"]
    rebooting_node, failing_node = sorted({1, 2, 3} - {primary})
    assert "is in use" in save_witness(cluster, rebooting_node, 1).stderr
    cluster.run_dev("stop", rebooting_node)
    save_witness(cluster, rebooting_node, 0)
    clear_machine_memory(cluster, [rebooting_node])
    offset = append_values(cluster, primary, [b"before"])
    cluster.run_dev("kill", failing_node)
    cluster.start_node(rebooting_node)
    assert append_values(cluster, primary, [b"after"]) > offset


def test_command_fails_without_a_witness(start_fault_cluster):
    cluster = start_fault_cluster(1, 1, 1)
    cluster.run_dev("stop", 1)
    clear_machine_memory(cluster, [1])
    assert "proves no replica fresh" in save_witness(cluster, 1, 1).stderr
