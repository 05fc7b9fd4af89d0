"""A member with damaged records is not in sync while another member may supply them."""

import pytest

from harness.commands import VRLOG, wait_until
from harness.scenarios.segment_damage import (OPTIONS, SLOW_REPAIR_OPTIONS,
                                              SLOW_REPAIR_SEGMENT_COUNT, fill_segments, is_damaged,
                                              remove_all_segments)
from harness.upgrade import upgrade_node

pytestmark = pytest.mark.bug(164)


def test_cluster_is_unhealthy_during_repair(start_fault_cluster):
    cluster = start_fault_cluster(**SLOW_REPAIR_OPTIONS)
    fill_segments(cluster, SLOW_REPAIR_SEGMENT_COUNT)
    remove_all_segments(cluster, [3])

    def has_reported_repair():
        status = cluster.query_admin("cluster", "status", expected_status=None)
        assert is_damaged(cluster, 3)
        return "node 3: its damaged records are not repaired yet" in str(status) and status

    status = wait_until(has_reported_repair, "the report of the repair")
    assert not status["is_healthy"] and not status["is_restart_safe"]
    assert 3 not in cluster.list_partitions("events")[0]["in_sync_replicas"]
    assert cluster.call_node(3, "node.status")["restart_blocker"]


def test_lost_records_block_no_roll(start_fault_cluster):
    def has_reported_loss():
        status = cluster.query_admin("cluster", "status", expected_status=None)
        return status["is_restart_safe"] and status["unreadable_group_count"] == 1

    cluster = start_fault_cluster(**OPTIONS)
    fill_segments(cluster, 3)
    remove_all_segments(cluster, cluster.node_ids)
    wait_until(has_reported_loss, "the report of the loss")
    for node_id in cluster.node_ids:
        upgrade_node(cluster, node_id, VRLOG)
    wait_until(has_reported_loss, "the report of the loss")
    wait_until(lambda: not cluster.call_node(1, "node.status")["restart_blocker"], "readiness")
    assert all(is_damaged(cluster, node_id) for node_id in cluster.node_ids)
