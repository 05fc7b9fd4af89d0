"""A replica with another history is archived, also without its checkpoint or durable record."""

import base64
import json

from faults.damage import damage_directory
from faults.node_faults import stop_nodes
from faults.test_forks import LOST, PREVIOUS_RELEASE, SHARED, fork_history
from harness.commands import VRLOG, run_command, wait_until
from regressions.formats import revert_to_format


def dump_archives(cluster, pattern):
    return [json.loads(line) for path in cluster.get_data_directory(2).glob(f"*/{pattern}")
            for line in run_command(VRLOG, "storage", "dump-archive", path).stdout.splitlines()]


def test_forked_replicas_are_archived(start_fault_cluster):
    cluster = start_fault_cluster(partition_count=1, cold_start_quorum="majority",
                                  boot_wait="200ms", checkpoint_interval="1h")
    # A change of the format causes the only checkpoint, so the fork's entries stay in the WAL.
    revert_to_format(cluster, 6)
    wait_until(lambda: cluster.list_replicas(2, "__control")[0]["checkpoint_op"], "a checkpoint")
    fork_history(cluster, "kill")
    damage_directory(cluster.get_data_directory(2), "checkpoint_deleted", None)
    cluster.start_node(2)
    wait_until(lambda: list(cluster.get_data_directory(2).glob("*/0-0.*")), "a control archive", 30)
    assert any(item["type"] in ("state", "command") for item in dump_archives(cluster, "0-0.*"))

    # The partition stops at the fork if it had no checkpoint to lose.
    def resolve_forks():
        cluster.call_node(2, "node.resolve_forks")
        return dump_archives(cluster, "[1-9]*-0.*")

    items = wait_until(resolve_forks, "an archive of the partition")
    assert [base64.b64decode(item["value"]).decode() for item in items
            if item["type"] == "record"] == SHARED + LOST


def test_state_is_archived_before_a_transfer_without_lineage(start_fault_cluster):
    """That release sends no lineage, and its restart empties the cache of entries."""
    cluster = start_fault_cluster(partition_count=1, cold_start_quorum="majority",
                                  boot_wait="200ms", checkpoint_interval="200ms",
                                  binary=PREVIOUS_RELEASE)
    cluster.run_dev("stop", 2)
    cluster.create_topic("later")
    head = cluster.list_replicas(cluster.get_primary("__control"), "__control")[0]["applied_op"]
    wait_until(lambda: all(cluster.list_replicas(node_id, "__control")[0]["checkpoint_op"] >= head
                           for node_id in (1, 3)), "checkpoints")
    with stop_nodes(cluster, [1, 3]):
        pass
    cluster.run_dev("start", "--binary", VRLOG, 2)
    cluster.wait_until_recovered()
    assert "events" in str(dump_archives(cluster, "0-0.unverified-*"))
