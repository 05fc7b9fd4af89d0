"""Forks, which an old disk can cause with cold_start_quorum = "majority", and the way out."""

import base64
import json

import pytest

from harness.admin_http import read_metrics
from harness.commands import VRLOG, run_command, wait_until
from harness.faults import node_faults
from harness.releases.release_binaries import PREVIOUS_RELEASE
from harness.scenarios.forks import (LOST, NEW, SHARED, append_batches, fork_history,
                                     resume_node_2, wait_for_fork_report)
from harness.scenarios.formats import revert_to_format


@pytest.mark.parametrize("absence", ["kill", "pause"])
def test_operator_keeps_both_histories(start_fault_cluster, absence):
    cluster = start_fault_cluster(partition_count=1, cold_start_quorum="majority",
                                  boot_wait="200ms", checkpoint_interval="1h")
    fork_history(cluster, absence)
    if absence == "pause":
        resume_node_2(cluster)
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
    """The restart empties the cache of entries. Format 3 has no fork marker."""
    cluster = start_fault_cluster(partition_count=1, cold_start_quorum="majority",
                                  boot_wait="200ms", binary=PREVIOUS_RELEASE)
    revert_to_format(cluster, 3)
    fork_history(cluster, "stop")
    with node_faults.stop_nodes(cluster, [1, 3]):
        pass
    append_batches(cluster, ["later"])
    cluster.run_dev("start", "--binary", VRLOG, 2)
    wait_for_fork_report(cluster)
    wait_until(lambda: "event=format_levels_changed level=3 floor=4" in cluster.read_log(2),
               "the format floor")
    cluster.run_dev("kill", 2)
    cluster.run_dev("start", "--binary", VRLOG, 2)
    wait_for_fork_report(cluster)
    cluster.run_admin("cluster", "recover-metadata", node_id=2)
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
