"""`vrlog node save-witness` carries a stopped node's proof of freshness across a reboot."""

import socket
import tomllib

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


@pytest.mark.bug(4212)
@pytest.mark.parametrize("setting", ["peer_listen_address", "kafka_listen_address"])
def test_start_that_cannot_listen_keeps_the_saved_witness(start_fault_cluster, setting):
    cluster = start_fault_cluster(partition_count=1)
    cluster.run_dev("stop", 1)
    save_witness(cluster, 1, 0)
    clear_machine_memory(cluster, [1])
    config_path = cluster.get_node_directory(1) / "node.toml"
    host, port = tomllib.loads(config_path.read_text())[setting].rsplit(":", 1)
    with socket.create_server((host, int(port))):
        result = run_command(VRLOG, "node", "start", "--config", config_path, expected_status=1)
    assert "in use" in result.stderr
    # The command succeeds without a witness in memory only while the saved one is valid.
    save_witness(cluster, 1, 0)


def test_command_fails_without_a_witness(start_fault_cluster):
    cluster = start_fault_cluster(1, 1, 1)
    cluster.run_dev("stop", 1)
    clear_machine_memory(cluster, [1])
    assert "proves no replica fresh" in save_witness(cluster, 1, 1).stderr
