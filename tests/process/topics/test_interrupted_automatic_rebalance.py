"""An automatic rebalance delays neither the rebuild of a failed node nor a revert."""

import pytest

from harness.commands import wait_until
from harness.scenarios.stalled_groups import LARGE_BATCH, create_assigned_topic, wait_for_append


def create_filled_topic(cluster, name, assignments):
    """The transfer of one partition takes two minutes at 32 KiB/s."""
    create_assigned_topic(cluster, name, assignments)
    for partition in range(len(assignments)):
        for _ in range(40):
            wait_for_append(cluster, 1, name, LARGE_BATCH, partition)


def start_automatic_move(cluster):
    """Returns once node 4 is the learner of a partition of the topic "bulk"."""
    create_filled_topic(cluster, "bulk", [[1, 2, 3]] * 4)
    cluster.run_admin("partition", "unpin", "bulk")
    cluster.run_admin("cluster", "alter", "--config=auto.balance.delay.ms=1s",
                      "--config=auto.balance.bytes.per.second=32KiB")
    wait_until(lambda: cluster.list_replicas(4, "bulk"), "a move to node 4")


@pytest.mark.parametrize("has_automatic_move", [
    False, pytest.param(True, marks=pytest.mark.bug(4940))])
def test_rebuild_ignores_the_balancing_rate(start_fault_cluster, has_automatic_move):
    cluster = start_fault_cluster(4, 1, rack_count=1, shard_count=1, rereplication_delay="3s")
    create_filled_topic(cluster, "orders", [[1, 2, 4]])
    if has_automatic_move:
        start_automatic_move(cluster)
    cluster.run_dev("kill", 4)
    wait_until(lambda: cluster.list_replicas(3, "orders"), "the start of the rebuild")
    wait_until(lambda: cluster.list_members("orders") == [[1, 2, 3]], "the end of the rebuild")


@pytest.mark.bug(4940)
def test_rebuild_ignores_the_rate_of_a_running_command(start_fault_cluster):
    cluster = start_fault_cluster(4, 1, rack_count=1, shard_count=1, rereplication_delay="3s")
    create_filled_topic(cluster, "orders", [[1, 2, 4]])
    create_filled_topic(cluster, "bulk", [[1, 2, 3]] * 4)
    cluster.run_admin("rebalance", "start", "--rate=32KiB")
    wait_until(lambda: cluster.list_replicas(4, "bulk"), "a move to node 4")
    cluster.run_dev("kill", 4)
    wait_until(lambda: cluster.list_replicas(3, "orders"), "the start of the rebuild")
    wait_until(lambda: cluster.list_members("orders") == [[1, 2, 3]], "the end of the rebuild",
               timeout=10)


@pytest.mark.bug(4940)
def test_only_a_decommission_ignores_the_rate_of_a_running_command(start_fault_cluster):
    cluster = start_fault_cluster(5, 1, rack_count=1, shard_count=1)
    create_filled_topic(cluster, "orders", [[1, 2, 5]])
    create_filled_topic(cluster, "bulk", [[1, 2, 3]] * 4)
    cluster.run_admin("rebalance", "start", "--rate=32KiB")
    wait_until(lambda: cluster.list_replicas(4, "bulk"), "a move to node 4")
    cluster.run_admin("node", "decommission", 5, "--timeout=60s")
    assert cluster.list_members("bulk") == [[1, 2, 3]] * 4


@pytest.mark.bug(4941)
def test_revert_ends_an_automatic_rebalance(start_fault_cluster):
    cluster = start_fault_cluster(4, 1, rack_count=1, shard_count=1)
    start_automatic_move(cluster)
    cluster.run_admin("cluster", "alter", "--config=acl.restrict.anonymous=false")
    cluster.run_admin("upgrade", "revert", "--format-version=7", "--timeout=3s",
                      expected_status=None)
    wait_until(lambda: {replica["format_version"] for replica in cluster.list_replicas(1, "bulk")}
               == {7}, "the start of the revert")
    wait_until(lambda: not cluster.query_admin("rebalance", "status")["is_running"],
               "the end of the automatic rebalance")
