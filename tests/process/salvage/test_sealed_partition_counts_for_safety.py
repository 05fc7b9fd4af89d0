"""A sealed partition counts for health, readiness and permits while it has a majority."""

import os

import pytest

from harness.commands import wait_until
from harness.faults.node_client import make_batch
from harness.scenarios.refusals import wait_for_refusal

pytestmark = pytest.mark.bug(151)


def test_refill_of_sealed_partition_blocks_the_next_restart(start_fault_cluster, connect_client):
    # The refill takes two minutes.
    cluster = start_fault_cluster(partition_count=1, transfer_rate="64KiB")
    client = connect_client(cluster, 1)
    for _ in range(16):
        assert client.append_batch(make_batch([os.urandom(512 << 10)]))[0] == 0
    cluster.run_admin("partition", "seal", "events", 0, "--force")
    cluster.wipe_node(3)
    cluster.start_node(3)

    def is_only_partition_degraded():
        groups = cluster.call_node(1, "cluster.status").get("unhealthy_groups", [])
        return [(group["topic"], group["health"]) for group in groups] == [("events", "degraded")]

    wait_until(is_only_partition_degraded, "the degraded partition", 30)
    wait_until(lambda: "refilling" in cluster.call_node(3, "node.status")["waiting_for"],
               "the refill in the readiness of node 3", 30)
    wait_for_refusal(cluster, "events/0 would have no caught-up majority",
                     "node", "drain", 2, "--timeout=2s")


def test_sealed_partition_without_majority_blocks_nothing(start_fault_cluster):
    cluster = start_fault_cluster(5, 1, rack_count=3)
    cluster.run_admin("partition", "move", "events", 0, "--nodes", "3,4,5")
    cluster.wait_until_recovered()
    cluster.run_dev("kill", 4, 5)
    cluster.run_admin("partition", "seal", "events", 0, "--force", expected_status=None)
    for node_id in (4, 5):
        cluster.wipe_node(node_id)
    cluster.start_nodes([4, 5])

    def is_restart_safe():
        statuses = [cluster.call_node(node_id, "node.status") for node_id in range(1, 6)]
        return cluster.call_node(1, "cluster.status").get("is_restart_safe") and all(
            status["is_ready"] and not status["restart_blocker"] for status in statuses)

    wait_until(is_restart_safe, "a safe restart", 20)
