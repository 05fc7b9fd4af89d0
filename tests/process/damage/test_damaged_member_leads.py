"""The preferred primary does not lead again while the other members can repair it."""

import time

import pytest

from harness.commands import wait_until
from harness.scenarios.segment_damage import (SLOW_REPAIR_OPTIONS, SLOW_REPAIR_SEGMENT_COUNT,
                                              fill_segments, is_damaged, remove_all_segments)

pytestmark = pytest.mark.bug(487)


def test_intact_member_leads_during_repair(start_fault_cluster):
    cluster = start_fault_cluster(primary_return_delay="100ms", **SLOW_REPAIR_OPTIONS)
    lines = fill_segments(cluster, SLOW_REPAIR_SEGMENT_COUNT)
    node_id = cluster.list_partitions("events")[0]["target_nodes"][0]
    remove_all_segments(cluster, [node_id])
    wait_until(lambda: cluster.call_node(node_id, "node.status")["is_ready"], "a voting member")
    # An intact member would lead again several times within this interval.
    deadline = time.monotonic() + 3
    while time.monotonic() < deadline:
        assert cluster.consume_lines("events") == lines
    assert is_damaged(cluster, node_id)
