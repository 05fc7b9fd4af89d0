"""A deleted topic counts for health, readiness and permits for as long as it can be restored."""

import os

import pytest

from harness.commands import wait_until
from harness.faults.node_client import make_batch

pytestmark = pytest.mark.bug(129)


def test_refill_of_deleted_topic_delays_next_replacement(start_fault_cluster, connect_client):
    def has_refilled_control_replica():
        partition = cluster.call_node(1, "topic.describe", name="__control")["partitions"][0]
        return partition["health"] == "healthy" and partition["membership_epoch"] > 0

    # The refill takes two minutes.
    cluster = start_fault_cluster(partition_count=1, transfer_rate="64KiB")
    client = connect_client(cluster, 1)
    for _ in range(16):
        assert client.append_batch(make_batch([os.urandom(512 << 10)]))[0] == 0
    cluster.run_admin("topic", "delete", "events")
    cluster.wipe_node(3)
    cluster.start_node(3)
    wait_until(has_refilled_control_replica, "the control replica of node 3")

    status = cluster.call_node(1, "cluster.status")
    assert not status["is_healthy"]
    assert "--purge" in " ".join(status["restart_blockers"])
    assert not cluster.call_node(3, "node.status")["is_ready"]
    drain = cluster.run_admin("node", "drain", 2, "--timeout=2s", expected_status=1)
    assert "@deleted:events" in drain.stderr

    cluster.run_admin("topic", "delete", "events", "--purge")
    cluster.wait_until_recovered()
