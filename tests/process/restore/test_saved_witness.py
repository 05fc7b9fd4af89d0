"""`vrlog node save-witness` carries a stopped node's proof of freshness across a reboot."""

import contextlib
import time

import pytest

from harness.commands import VRLOG, run_command
from harness.faults.backups import Backup
from harness.faults.node_client import NodeClient, make_batch
from harness.reboot import clear_machine_memory
from harness.scenarios.appends import append_values
from harness.symptoms import check_symptom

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


@pytest.mark.known_bug(1913)
@pytest.mark.bug(1913)
def test_saved_witness_is_no_proof_after_an_attested_boot(start_fault_cluster):
    """The disk is current when it is attested, and is restored only afterwards."""
    cluster = start_fault_cluster(partition_count=1, request_hold_timeout="1s")
    arbiter = cluster.query_admin("cluster", "status")["control_primary"]
    restored_node, third_node = sorted({1, 2, 3} - {arbiter})
    cluster.run_dev("stop", restored_node)
    save_witness(cluster, restored_node, 0)
    clear_machine_memory(cluster, [restored_node])
    backup = Backup(cluster.get_data_directory(restored_node), "rsync_inplace")
    cluster.run_dev("kill", arbiter)
    cluster.start_node(restored_node)
    cluster.run_admin("node", "attest-disk", restored_node, node_id=restored_node)
    acknowledged_offset = append_values(cluster, restored_node, [b"acknowledged"])

    cluster.run_dev("kill", restored_node, third_node)
    clear_machine_memory(cluster, [restored_node])
    backup.restore_data()
    cluster.start_nodes([restored_node, arbiter])
    deadline = time.monotonic() + 30
    while time.monotonic() < deadline:
        with contextlib.suppress(ConnectionError), NodeClient(cluster, arbiter) as client:
            error, offset = client.append_batch(make_batch([b"later"]))
            with check_symptom():
                assert error != 0 or offset > acknowledged_offset, f"{offset=} is reused"
        time.sleep(0.1)
