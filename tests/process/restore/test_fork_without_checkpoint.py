"""A replica with another history is archived, also without its checkpoint or durable record."""

import base64

import pytest

from harness.commands import wait_until
from harness.faults.damage import damage_directory
from harness.faults.node_faults import stop_nodes
from harness.scenarios.fork_reports import dump_archives
from harness.scenarios.forks import LOST, SHARED, fork_history
from harness.scenarios.formats import revert_to_format

pytestmark = pytest.mark.bug(115)


def boot_fork_without_checkpoint(cluster, stop_command, restarts_majority=False):
    """Returns the metadata version from before the fork."""
    wait_until(lambda: cluster.list_replicas(2, "__control")[0]["checkpoint_op"], "a checkpoint")
    shared_version = cluster.call_node(2, "node.status")["metadata_version"]
    fork_history(cluster, stop_command)
    if restarts_majority:
        for index in range(20):
            cluster.run_admin("topic", "alter", "events", f"--config=segment.ms={10**9 + index}")
        with stop_nodes(cluster, [1, 3]):
            pass
    damage_directory(cluster.get_data_directory(2), "checkpoint_deleted", None)
    cluster.start_node(2)
    return shared_version


def has_archived_forked_command(cluster, shared_version):
    """That command is the registration of node 1 after its backup."""
    return any(node["id"] == 1 and delta["version"] > shared_version
               for item in dump_archives(cluster, "0-0.*") if item["type"] == "command"
               for delta in item["command"]["deltas"] for node in delta["nodes"])


def check_archives(cluster):
    # A replica stops at the fork if it had no checkpoint to lose.
    def resolve_forks():
        cluster.call_node(2, "node.resolve_forks")
        has_control_archive = any(cluster.get_data_directory(2).glob("*/0-0.*"))
        return has_control_archive and dump_archives(cluster, "[1-9]*-0.*")

    items = wait_until(resolve_forks, "archives of both groups", 30)
    assert [base64.b64decode(item["value"]).decode() for item in items
            if item["type"] == "record"] == SHARED + LOST


def test_forked_replicas_are_archived(start_fault_cluster):
    cluster = start_fault_cluster(partition_count=1, cold_start_quorum="majority",
                                  boot_wait="200ms", checkpoint_interval="1h")
    # A change of the format causes the only checkpoint, so the fork's entries stay in the WAL.
    revert_to_format(cluster, 6)
    shared_version = boot_fork_without_checkpoint(cluster, "kill")
    check_archives(cluster)
    assert has_archived_forked_command(cluster, shared_version)


# The checkpoint of a clean stop can release the fork's entries in the WAL.
def test_control_fork_is_detected_after_clean_stop(start_fault_cluster):
    cluster = start_fault_cluster(partition_count=1, cold_start_quorum="majority",
                                  boot_wait="200ms")
    shared_version = boot_fork_without_checkpoint(cluster, "stop")
    check_archives(cluster)
    fork_archives = list(cluster.get_data_directory(2).glob("*/0-0.fork-*"))
    assert fork_archives or has_archived_forked_command(cluster, shared_version)


def test_control_fork_is_detected_after_restart_of_the_primary(start_fault_cluster):
    cluster = start_fault_cluster(partition_count=1, cold_start_quorum="majority",
                                  boot_wait="200ms")
    boot_fork_without_checkpoint(cluster, "stop", restarts_majority=True)
    check_archives(cluster)
    assert list(cluster.get_data_directory(2).glob("*/0-0.fork-*"))
