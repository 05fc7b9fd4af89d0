"""Release 1.2.4 keeps no witness. The protection against old disks needs no finalize."""

import pytest

from harness.commands import VRLOG, wait_until
from harness.faults.backups import Backup
from harness.reboot import clear_machine_memory, list_witness_files
from harness.releases.release_binaries import get_binary
from harness.upgrade import upgrade_node

RELEASE_WITHOUT_WITNESS = get_binary("1.2.4").resolve()


def test_takeover_is_proof_also_after_a_rollback(start_release):
    cluster = start_release(RELEASE_WITHOUT_WITNESS)
    for binary in (VRLOG, RELEASE_WITHOUT_WITNESS, VRLOG):
        cluster.roll_nodes(binary)
    assert all("event=disk_unproven" not in cluster.read_log(node) for node in cluster.node_ids)
    cluster.run_dev("kill", *cluster.node_ids)
    cluster.run_dev("start", 1, 3)
    cluster.wait_for_appends()
    cluster.run_dev("kill", 1)
    cluster.run_dev("start", "--binary", RELEASE_WITHOUT_WITNESS, 1)
    cluster.wait_for_appends()
    cluster.start_nodes(2)
    cluster.finish_and_verify()


@pytest.mark.parametrize("new_node_ids", [[1], [1, 2]], ids=["old-majority", "new-majority"])
def test_mixed_builds_return_from_reboots(start_release, new_node_ids):
    cluster = start_release(RELEASE_WITHOUT_WITNESS)
    cluster.roll_nodes(VRLOG, *new_node_ids)
    for node_ids in ([1], [3], cluster.node_ids):
        cluster.run_dev("kill", *node_ids)
        clear_machine_memory(cluster, node_ids)
        if len(node_ids) == 1:
            cluster.wait_for_appends()
        cluster.start_nodes(*node_ids)
    cluster.finish_and_verify()


def test_each_kind_of_rollback_deletes_the_witness(start_cluster):
    def list_nodes_with_witness():
        return [node_id for node_id in cluster.node_ids
                if list_witness_files(cluster.get_data_directory(node_id))]

    cluster = start_cluster(4, "--binary", RELEASE_WITHOUT_WITNESS)
    cluster.run_dev("roll", "--binary", VRLOG)
    cluster.run_dev("roll", "--binary", RELEASE_WITHOUT_WITNESS, 1)
    cluster.run_dev("kill", 2, 3, 4)
    assert list_nodes_with_witness() == [2, 3, 4]
    upgrade_node(cluster, 2, RELEASE_WITHOUT_WITNESS)
    cluster.run_dev("start", "--binary", RELEASE_WITHOUT_WITNESS, 3)
    upgrade_node(cluster, 4, VRLOG)
    cluster.run_dev("start", "--binary", VRLOG, 4)
    assert list_nodes_with_witness() == [4]


@pytest.mark.parametrize("backup_binary", [VRLOG, RELEASE_WITHOUT_WITNESS],
                         ids=["backup-at-witness", "backup-after-witness"])
def test_witness_from_before_a_rollback_is_no_proof(start_cluster, backup_binary):
    cluster = start_cluster(3, "--binary", RELEASE_WITHOUT_WITNESS, boot_wait="200ms")
    cluster.create_topic("events")
    cluster.run_dev("roll", "--binary", VRLOG)
    cluster.run_dev("kill", 1)
    # Another supervisor than `vrlog dev` starts the release without deleting these.
    witnesses = {path: path.read_bytes()
                 for path in list_witness_files(cluster.get_data_directory(1))}
    if backup_binary != VRLOG:
        cluster.run_dev("start", "--binary", backup_binary, 1)
    cluster.run_dev("kill", 1, 3)
    backup = Backup(cluster.get_data_directory(1), "cp")
    cluster.run_dev("start", "--binary", RELEASE_WITHOUT_WITNESS, 1)
    cluster.produce_lines("events", ["after the backup"])
    cluster.run_dev("kill", 1, 2)
    backup.restore_data()
    for path, content in witnesses.items():
        path.write_bytes(content)
    cluster.run_dev("start", "--binary", VRLOG, 1, 3)
    wait_until(lambda: "event=freshness_awaited" in cluster.read_log(1), "node 1 to wait")
    assert "has no witness" not in cluster.read_log(1)
    cluster.run_dev("start", 2)
    cluster.wait_until_healthy()
    assert cluster.consume_lines("events") == ["after the backup"]
