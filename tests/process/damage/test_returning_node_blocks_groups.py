"""The abandoned entries of replicas that catch up stop no other group of their node."""

import pytest

from harness.commands import wait_until
from harness.faults import network
from harness.scenarios.stalled_groups import (LARGE_BATCH, SETTINGS, count_uncommitted_entries,
                                              create_assigned_topic, stall_partitions,
                                              wait_for_append)

pytestmark = pytest.mark.bug(423)

PARTITION_COUNT = 4


def test_returning_node_serves_while_its_other_replicas_catch_up(start_fault_cluster):
    cluster = start_fault_cluster(3, 1, transfer_rate="64KiB", failure_timeout="1s", **SETTINGS)
    create_assigned_topic(cluster, "orders", [[1, 2, 3]])
    with stall_partitions(cluster, [[1, 2, 3]] * PARTITION_COUNT, network.make_links([1], [2, 3])):
        wait_until(lambda: count_uncommitted_entries(cluster, 1) >= PARTITION_COUNT,
                   "stalled entries")
        wait_until(lambda: cluster.has_primary([2, 3], "orders"), "another primary")
        for partition in list(range(PARTITION_COUNT)) * 60:
            wait_for_append(cluster, 2, "bulk", LARGE_BATCH, partition)
        wait_until(lambda: not cluster.has_primary([1], "orders"), "the end of node 1's view")
    wait_until(lambda: cluster.has_primary([1], "orders"), "the preferred primary")

    for _ in range(30):
        wait_for_append(cluster, 1, "orders", LARGE_BATCH)
    assert all(replica["commit_op"] < 60 for replica in cluster.list_replicas(1, "bulk"))
