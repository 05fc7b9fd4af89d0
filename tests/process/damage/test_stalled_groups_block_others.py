"""Uncommitted entries of partitions without a majority stop no other group of their primary."""

import pytest

from harness.commands import wait_until
from harness.faults import network
from harness.faults.node_faults import kill_nodes
from harness.releases.release_binaries import get_binary
from harness.scenarios.stalled_groups import (LARGE_BATCH, SETTINGS, count_uncommitted_entries,
                                              create_assigned_topic, stall_partitions,
                                              wait_for_append)
from harness.upgrade import upgrade_node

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


def test_rollback_waits_until_the_overflow_files_are_deleted(start_fault_cluster):
    cluster = start_fault_cluster(5, 1, failure_timeout="1s", **SETTINGS)
    cluster.run_admin("upgrade", "revert", "--format-version", 6)
    old_binary = get_binary("1.4.0")
    with stall_partitions(cluster, [[1, 4, 5]] * 12, network.make_links([1, 2, 3], [4, 5])):
        wait_until(lambda: list(cluster.get_data_directory(1).glob("shard-0/overflow-*[!p]")),
                   "an overflow file")
        result = upgrade_node(cluster, 1, old_binary, "--timeout=1s", expected_status=1)
        assert "release 1.4.0 does not read the entries" in result.stderr
        with kill_nodes(cluster, [1]):
            result = upgrade_node(cluster, 1, old_binary, expected_status=1)
            assert "release 1.4.0 does not read the entries" in result.stderr
    upgrade_node(cluster, 1, old_binary)
    cluster.wait_until_recovered()
    cluster.verify_replicas()
    assert "event=log_damaged" not in cluster.read_log(1)
