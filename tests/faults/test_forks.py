"""Forks, which an old disk can cause with cold_start_quorum = "majority", and the way out."""

import base64
import json
import signal

import pytest

from faults import node_faults
from faults.backups import Backup
from harness.admin_http import read_metrics
from harness.commands import SOURCE_DIRECTORY, VRLOG, run_command, wait_until
from harness.reboot import clear_machine_memory

PREVIOUS_RELEASE = SOURCE_DIRECTORY / "build/releases/1.2.4/vrlog"
SHARED = ["shared 0", "shared 1"]
LOST = ["lost 0", "lost 1", "lost 2"]
NEW = [f"new {index}" for index in range(6)]


def append_batches(cluster, lines):
    for line in lines:
        run_command(VRLOG, "produce", "events", "--bootstrap", cluster.get_kafka_address(1),
                    input_text=f"{line}\n")


def fork_history(cluster, absence):
    """Node 1 forgets LOST, which node 2 has too, and appends NEW with node 3."""
    append_batches(cluster, SHARED)
    cluster.run_dev("stop", 3)
    with node_faults.stop_nodes(cluster, [1]):
        backup = Backup(cluster.get_data_directory(1), "rsync_inplace")
    append_batches(cluster, LOST)
    wait_until(lambda: cluster.list_replicas(2, "events")[0]["end_offset"] == len(SHARED + LOST),
               "the commit on node 2")
    # The metadata forks too only if node 2 has the registration of node 1.
    wait_until(lambda: cluster.call_node(1, "node.status")["is_registered"], "the registration")
    version = cluster.call_node(1, "node.status")["metadata_version"]
    wait_until(lambda: cluster.call_node(2, "node.status")["metadata_version"] >= version,
               f"metadata {version=} on node 2")
    if absence == "pause":
        node_faults.send_signal(cluster, [2], signal.SIGSTOP)
    else:
        cluster.run_dev(absence, 2)
    cluster.run_dev("kill", 1)
    backup.restore_data()
    clear_machine_memory(cluster, [1])
    cluster.run_dev("start", 1, 3)
    append_batches(cluster, NEW)


def wait_for_fork_report(cluster):
    def is_reported():
        response = cluster.call_node(3, "topic.describe", name="events")
        return "node 2: it has stopped at a fork" in str(response)

    wait_until(is_reported, "the report of the fork")


@pytest.mark.parametrize("absence", ["kill", "pause"])
def test_operator_keeps_both_histories(start_fault_cluster, absence):
    cluster = start_fault_cluster(partition_count=1, cold_start_quorum="majority",
                                  boot_wait="200ms", checkpoint_interval="1h")
    fork_history(cluster, absence)
    if absence == "pause":
        node_faults.send_signal(cluster, [2], signal.SIGCONT)
    else:
        cluster.start_node(2)
    wait_for_fork_report(cluster)
    with node_faults.kill_nodes(cluster, [2]):
        assert cluster.consume_lines("events") == SHARED + NEW
    wait_for_fork_report(cluster)
    assert "resolve-forks" in cluster.run_admin("cluster", "status", expected_status=None).stdout
    assert any(name.startswith("vrlog_forked_replicas") and value > 0
               for name, value in read_metrics(cluster.get_admin_address(2)).items())

    cluster.run_admin("cluster", "recover-metadata", node_id=2)
    cluster.run_admin("partition", "salvage", "events", 0, "--from-node", 2, "--to", "lost",
                      "--bootstrap", cluster.bootstrap)
    cluster.run_admin("node", "resolve-forks", node_id=2)
    cluster.wait_until_recovered()
    cluster.run_admin("cluster", "verify")
    append_batches(cluster, ["later"])
    assert cluster.consume_lines("events") == [*SHARED, *NEW, "later"]
    assert cluster.consume_lines("lost") == SHARED + LOST
    archived = [json.loads(line) for path in cluster.get_data_directory(2).glob("*/*.fork-*")
                for line in run_command(VRLOG, "storage", "dump-archive", path).stdout.splitlines()]
    assert [base64.b64decode(item["value"]).decode() for item in archived
            if item["type"] == "record"] == SHARED + LOST


def test_replica_keeps_its_records_beside_the_previous_release(start_fault_cluster):
    """That release sends no lineage, and its restart empties the cache of entries."""
    cluster = start_fault_cluster(partition_count=1, cold_start_quorum="majority",
                                  boot_wait="200ms", binary=PREVIOUS_RELEASE)
    fork_history(cluster, "stop")
    with node_faults.stop_nodes(cluster, [1, 3]):
        pass
    append_batches(cluster, ["later"])
    cluster.run_dev("start", "--binary", VRLOG, 2)
    wait_for_fork_report(cluster)
    wait_until(lambda: "event=format_levels_changed level=3 floor=4" in cluster.read_log(2),
               "the format floor")
    cluster.run_dev("kill", 2)
    cluster.run_dev("start", "--binary", PREVIOUS_RELEASE, 2, expected_status=78)
    cluster.run_dev("start", "--binary", VRLOG, 2)
    wait_for_fork_report(cluster)
    salvage = ["partition", "salvage", "events", 0, "--to", "lost", "--bootstrap",
               cluster.bootstrap]
    assert "--from-node" in cluster.run_admin(*salvage, "--force", expected_status=1).stderr
    cluster.run_admin(*salvage, "--from-node", 2)
    assert cluster.consume_lines("lost") == SHARED + LOST
    assert cluster.consume_lines("events") == [*SHARED, *NEW, "later"]
    cluster.run_admin("node", "resolve-forks", node_id=2)
    cluster.wait_until_recovered()
    wait_until(lambda: cluster.read_log(2).rpartition("level=3 floor=")[2].startswith("3"),
               "the original format floor")
    cluster.run_dev("roll", "--binary", PREVIOUS_RELEASE, 2)
    cluster.verify_replicas()
