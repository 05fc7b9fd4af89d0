"""The rate of a rebalance limits its moves, and neither a member's catch-up nor its refill."""

import pytest

from harness.commands import wait_until
from harness.faults.node_faults import kill_nodes
from harness.scenarios.stalled_groups import LARGE_BATCH, create_assigned_topic, wait_for_append

pytestmark = pytest.mark.bug(456)


def append_batches(cluster, topic, partition=0):
    """A transfer of these takes 10 minutes at the rate of the rebalance."""
    for _ in range(200):
        wait_for_append(cluster, 1, topic, LARGE_BATCH, partition)


def list_roles(cluster, topic):
    return [replica["role"] for replica in cluster.list_replicas(4, topic)]


@pytest.mark.parametrize("is_wiped", [False, True])
def test_member_catches_up_beside_throttled_move(start_fault_cluster, is_wiped):
    cluster = start_fault_cluster(4, 1, rack_count=1, shard_count=1)
    create_assigned_topic(cluster, "bulk", [[1, 2, 3]] * 4)
    for partition in range(4):
        append_batches(cluster, "bulk", partition)
    cluster.run_admin("rebalance", "start", "--rate=32KiB")
    wait_until(lambda: list_roles(cluster, "bulk"), "a move to node 4")
    cluster.run_admin("rebalance", "pause")
    cluster.call_node(1, "topic.create", name="orders", replicas=3, partitions=1,
                      assignments=[[1, 2, 4]])
    wait_until(lambda: list_roles(cluster, "orders") == ["backup"], "the new member")
    with kill_nodes(cluster, [4]):
        append_batches(cluster, "orders")
        if is_wiped:
            cluster.wipe_node(4)
    wait_until(lambda: list_roles(cluster, "orders") == ["backup"], "the return of the member")
    with kill_nodes(cluster, [2]):
        wait_for_append(cluster, 1, "orders")
    assert set(list_roles(cluster, "bulk")) == {"learner"}
