"""The protection against old disks needs no finalize, and spans rolls and rollbacks."""

import pytest

from harness.commands import VRLOG, wait_until
from harness.faults.backups import Backup
from harness.reboot import clear_machine_memory, list_witness_files, start_without_witness
from harness.releases.release_binaries import PREVIOUS_RELEASE
from harness.scenarios.formats import revert_to_format


def test_takeover_is_proof_also_after_a_rollback(start_release):
    cluster = start_release(PREVIOUS_RELEASE, format_version=3)
    for binary in (VRLOG, PREVIOUS_RELEASE, VRLOG):
        cluster.roll_nodes(binary)
    assert all("event=disk_unproven" not in cluster.read_log(node) for node in cluster.node_ids)
    cluster.run_dev("kill", *cluster.node_ids)
    cluster.run_dev("start", 1, 3)
    cluster.wait_for_appends()
    cluster.run_dev("kill", 1)
    cluster.run_dev("start", "--binary", PREVIOUS_RELEASE, 1)
    cluster.wait_for_appends()
    cluster.start_nodes(2)
    cluster.finish_and_verify()


@pytest.mark.parametrize("new_node_ids", [[1], [1, 2]], ids=["old-majority", "new-majority"])
def test_mixed_builds_return_from_reboots(start_release, new_node_ids):
    cluster = start_release(PREVIOUS_RELEASE, format_version=3)
    cluster.roll_nodes(VRLOG, *new_node_ids)
    for node_ids in ([1], [3], cluster.node_ids):
        cluster.run_dev("kill", *node_ids)
        clear_machine_memory(cluster, node_ids)
        if len(node_ids) == 1:
            cluster.wait_for_appends()
        cluster.start_nodes(*node_ids)
    cluster.finish_and_verify()


@pytest.mark.parametrize("is_backup_at_witness", [True, False])
def test_witness_from_before_a_process_without_one_is_no_proof(start_cluster, is_backup_at_witness):
    cluster = start_cluster(3, boot_wait="200ms")
    revert_to_format(cluster, 3)
    cluster.create_topic("events")
    cluster.run_dev("kill", 1)
    witnesses = {path: path.read_bytes()
                 for path in list_witness_files(cluster.get_data_directory(1))}
    if not is_backup_at_witness:
        start_without_witness(cluster, 1)
    cluster.run_dev("kill", 1, 3)
    backup = Backup(cluster.get_data_directory(1), "cp")
    start_without_witness(cluster, 1)
    cluster.produce_lines("events", ["after the backup"])
    cluster.run_dev("kill", 1, 2)
    backup.restore_data()
    for path, content in witnesses.items():
        path.write_bytes(content)
    log_size = len(cluster.read_log(1))
    cluster.run_dev("start", 1, 3)
    wait_until(lambda: "event=freshness_awaited" in cluster.read_log(1)[log_size:],
               "node 1 to wait")
    assert "has no witness" not in cluster.read_log(1)[log_size:]
    cluster.run_dev("start", 2)
    cluster.wait_until_healthy()
    assert cluster.consume_lines("events") == ["after the backup"]
