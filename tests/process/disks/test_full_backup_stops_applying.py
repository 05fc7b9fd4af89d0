"""A backup that has fallen behind to save space applies entries once the group needs it."""

import itertools

import pytest

from harness.commands import wait_until
from harness.scenarios.full_disks import keep_disks_full
from harness.scenarios.stalled_groups import create_assigned_topic

pytestmark = pytest.mark.bug(470)


def test_full_backup_applies_entries_after_a_state_transfer(start_fault_cluster):
    cluster = start_fault_cluster(partition_count=1, disk_size=192 << 20, shard_count=1)
    create_assigned_topic(cluster, "quiet", [[1, 2, 3]])
    cluster.produce_lines("quiet", ["value"] * 1000)
    cluster.verify_replicas()
    offsets = itertools.count(1)

    def get_replica(node_id):
        return cluster.list_replicas(node_id, "quiet")[0]

    # A deletion commits an entry without records, so the transfer imports nothing.
    def start_transfer():
        cluster.run_client("partition", "delete-records", "quiet", 0, "--before", next(offsets))
        return "event=state_transfer_started" in cluster.read_log(3)

    with keep_disks_full(cluster, [3]):
        wait_until(start_transfer, "a transfer")
        commit_op = max(get_replica(node_id)["commit_op"] for node_id in (1, 2))
        cluster.run_dev("kill", 2)
        wait_until(lambda: get_replica(3)["applied_op"] >= commit_op, "the catch-up", 15)
