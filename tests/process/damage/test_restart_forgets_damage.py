"""A member that boots with missing records is not in sync, also after an interrupted repair."""

import pytest

from harness.commands import wait_until
from harness.faults.node_faults import stop_nodes
from harness.scenarios.checkpoints import wait_for_checkpoint
from harness.scenarios.segment_damage import (OPTIONS, SLOW_REPAIR_OPTIONS,
                                              SLOW_REPAIR_SEGMENT_COUNT, fill_segments, is_damaged,
                                              list_segments, remove_all_segments)

pytestmark = pytest.mark.bug(263)


def remove_later_segments(cluster):
    wait_for_checkpoint(cluster, 3)
    with stop_nodes(cluster, [3]):
        for path in list_segments(cluster, 3)[1:]:
            path.unlink()
            path.with_suffix(".index").unlink(missing_ok=True)


def interrupt_repair(cluster):
    remove_all_segments(cluster, [3])
    wait_until(lambda: "event=segment_repaired" in cluster.read_log(3), "a repaired chunk")
    with stop_nodes(cluster, [3]):
        pass


def has_reported_repair(cluster):
    status = cluster.query_admin("cluster", "status", expected_status=None)
    return ("node 3: its damaged records are not repaired yet" in str(status)
            and not status["is_healthy"] and not status["is_restart_safe"])


@pytest.mark.parametrize("inject_fault", [remove_later_segments, interrupt_repair])
def test_boot_reports_missing_segments(start_fault_cluster, inject_fault):
    cluster = start_fault_cluster(**SLOW_REPAIR_OPTIONS)
    fill_segments(cluster, SLOW_REPAIR_SEGMENT_COUNT)
    inject_fault(cluster)
    wait_until(lambda: is_damaged(cluster, 3), "the damage to be found")
    wait_until(lambda: has_reported_repair(cluster), "the report of the repair")


def test_boot_repairs_missing_segments_without_read(start_fault_cluster):
    cluster = start_fault_cluster(**OPTIONS)
    lines = fill_segments(cluster, 3)
    remove_later_segments(cluster)
    wait_until(lambda: "event=segment_repaired" in cluster.read_log(3), "a repaired chunk")
    cluster.wait_until_recovered()
    with stop_nodes(cluster, [1, 2]):
        for node_id in (1, 2):
            for path in list_segments(cluster, node_id):
                path.unlink()
    assert cluster.consume_lines("events") == lines


def test_boot_reports_partly_repaired_last_segment(start_fault_cluster):
    cluster = start_fault_cluster(**SLOW_REPAIR_OPTIONS | {"config": {"segment.bytes": "64MiB"}})
    fill_segments(cluster, SLOW_REPAIR_SEGMENT_COUNT)
    interrupt_repair(cluster)
    wait_until(lambda: is_damaged(cluster, 3), "the damage to be found")
    wait_until(lambda: has_reported_repair(cluster), "the report of the repair")
