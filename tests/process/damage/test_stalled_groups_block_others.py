"""Uncommitted entries of partitions without a majority stop no other group of their primary."""

import pytest

from harness.commands import wait_until
from harness.faults import network
from harness.scenarios.stalled_groups import (LARGE_BATCH, SETTINGS, count_uncommitted_entries,
                                              create_assigned_topic, stall_partitions,
                                              wait_for_append)

pytestmark = pytest.mark.bug(422)


def test_groups_with_a_majority_commit_beside_stalled_ones(start_fault_cluster):
    cluster = start_fault_cluster(5, 1, failure_timeout="1s", **SETTINGS)
    create_assigned_topic(cluster, "orders", [[1, 2, 3]])
    with stall_partitions(cluster, [[1, 4, 5]] * 12, network.make_links([1, 2, 3], [4, 5])):
        wait_until(lambda: count_uncommitted_entries(cluster, 1) >= 4, "stalled entries")
        for _ in range(30):
            wait_for_append(cluster, 1, "orders", LARGE_BATCH)
        cluster.run_admin("topic", "alter", "orders", "--config=segment.bytes=2MiB", node_id=1)
    cluster.wait_until_recovered()
    cluster.verify_replicas()
