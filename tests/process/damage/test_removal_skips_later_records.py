"""A removal also reads back the records that were appended while it waited."""

import pytest

from harness.commands import wait_until
from harness.faults.damage import zero_file
from harness.faults.node_faults import stop_nodes
from harness.scenarios.segment_damage import (SLOW_REPAIR_OPTIONS, SLOW_REPAIR_SEGMENT_COUNT,
                                              fill_segments, is_damaged, list_segments,
                                              remove_all_segments)

pytestmark = pytest.mark.bug(169)


def test_removal_keeps_last_copy(start_fault_cluster):
    cluster = start_fault_cluster(**SLOW_REPAIR_OPTIONS | {"transfer_rate": "256KiB"})
    lines = fill_segments(cluster, SLOW_REPAIR_SEGMENT_COUNT)
    node_id = cluster.list_partitions("events")[0]["target_nodes"][0]
    other_ids = [other_id for other_id in cluster.node_ids if other_id != node_id]
    # The repair of this node delays the removal of the others by about 15 s.
    remove_all_segments(cluster, [node_id])
    wait_until(lambda: "error" not in cluster.call_node(1, "topic.alter", name="events",
                                                        replicas=1, force=True), "the change")
    wait_until(lambda: any("replica_removal_waiting" in cluster.read_log(member_id)
                           for member_id in cluster.node_ids), "the start of the check")
    prefix = f"{len(lines):020}."
    later_lines = lines[:600]
    for start in range(0, len(later_lines), 200):
        cluster.produce_lines("events", later_lines[start:start + 200])
    wait_until(lambda: list_segments(cluster, node_id)[-1].name > f"{len(lines) + 1:020}",
               "a segment behind the one to damage")
    zero_file(next(path for path in list_segments(cluster, node_id)
                   if path.name.startswith(prefix)), None)
    assert is_damaged(cluster, node_id)

    wait_until(lambda: not any(list_segments(cluster, other_id) for other_id in other_ids),
               "the removal", timeout=120)
    with stop_nodes(cluster, [node_id]):
        pass
    assert cluster.consume_lines("events") == lines + later_lines
