"""Refills, moves and repairs while no member has an intact copy of one range."""

import pytest

from harness.commands import wait_until
from harness.faults.damage import damage_directory, zero_file
from harness.faults.node_faults import stop_nodes
from harness.scenarios.segment_damage import (LINES_PER_SEGMENT, OPTIONS, fill_segments,
                                              list_segments)
from harness.symptoms import check_symptom

pytestmark = pytest.mark.bug(420)


def move_partition(cluster, nodes, *arguments, **options):
    cluster.run_admin("partition", "move", "events", 0, "--nodes", nodes, *arguments, **options)


def start_with_segments(start_fault_cluster, revert_count=0):
    cluster = start_fault_cluster(4, rack_count=3, **OPTIONS)
    for format_version in (6, 5)[:revert_count]:
        cluster.run_admin("upgrade", "revert", "--format-version", format_version)
    move_partition(cluster, "1,2,3")
    return cluster, fill_segments(cluster, 3)


def destroy_segment(cluster, node_ids, segment_index):
    with stop_nodes(cluster, node_ids):
        for node_id in node_ids:
            zero_file(list_segments(cluster, node_id)[segment_index], None)


def check_reads(cluster, lines, segment_index):
    """Only the destroyed segment is unreadable."""
    for index in {0, 1, 2} - {segment_index}:
        start = index * LINES_PER_SEGMENT
        assert cluster.consume_lines("events", "--from", start, "--count", LINES_PER_SEGMENT) == (
            lines[start:start + LINES_PER_SEGMENT])
    assert not cluster.run_client("consume", "events", "--from", segment_index * LINES_PER_SEGMENT,
                                  "--timeout=1s", expected_status=1).stdout


@pytest.mark.known_bug(420)
@pytest.mark.parametrize("segment_index, revert_count", [(0, 0), (1, 2), (2, 1)])
def test_refill_completes_despite_lost_range(start_fault_cluster, segment_index, revert_count):
    cluster, lines = start_with_segments(start_fault_cluster, revert_count)
    destroy_segment(cluster, [1, 2, 3], segment_index)
    cluster.produce_lines("events", ["later"])
    check_reads(cluster, lines, segment_index)
    with stop_nodes(cluster, [1]):
        damage_directory(cluster.get_data_directory(1), "wiped", None)
    with check_symptom():
        wait_until(lambda: cluster.has_primary([1], "events"), "the refilled member to lead",
                   timeout=8)
    check_reads(cluster, lines, segment_index)


def test_move_waits_for_member_that_may_have_the_range(start_fault_cluster):
    cluster, lines = start_with_segments(start_fault_cluster)
    with stop_nodes(cluster, [1]):
        destroy_segment(cluster, [2, 3], 1)
        move_partition(cluster, "4,2,3", "--timeout=5s", expected_status=1)
    move_partition(cluster, "4,2,3")
    assert cluster.consume_lines("events") == lines


def test_move_deletes_no_damaged_bytes(start_fault_cluster):
    cluster, _ = start_with_segments(start_fault_cluster)
    destroy_segment(cluster, [1, 2, 3], 1)
    move_partition(cluster, "4,2,3", "--timeout=8s", expected_status=1)
    assert sorted(cluster.list_members("events")[0]) == [1, 2, 3]


@pytest.mark.known_bug(420)
def test_damage_next_to_lost_range_is_repaired(start_fault_cluster):
    cluster, lines = start_with_segments(start_fault_cluster)
    with stop_nodes(cluster, [1, 2, 3]):
        for node_id in (1, 2, 3):
            zero_file(list_segments(cluster, node_id)[0], None)
        # The boot finds both ranges at once, because only their indexes remain.
        paths = list_segments(cluster, 1)[:2]
        for path in paths:
            path.with_suffix(".index").touch()
            path.unlink()
    wait_until(lambda: cluster.has_primary([1], "events"), "the damaged member to lead")
    with check_symptom():
        # A read alone can pass, because node 1 may hand its first view over to an intact member.
        wait_until(paths[1].exists, "the repair of the second segment", timeout=5)
        assert cluster.consume_lines("events", "--from", LINES_PER_SEGMENT, "--timeout=5s") == (
            lines[LINES_PER_SEGMENT:])
