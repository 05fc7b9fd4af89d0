"""Each check of the history and of resources fails on the defect that it names."""

import pytest

from harness.faults import checker, resources
from harness.faults.history import (FINAL_READER, HIGH_WATERMARK, IDEMPOTENT_PRODUCER,
                                    NO_RETRY_PRODUCER, ORDERED_PRODUCER, PLAIN_PRODUCER, Append,
                                    Deletion, GroupJoin, ListOffsets, MemberCommit, OffsetCommit,
                                    OffsetFetch, Read, ReplicaView, TimeLookup)

PARTITION = "events/0"


def make_append(sequence, offset, client=IDEMPOTENT_PRODUCER, start_time=1, error=None):
    return Append(PARTITION, client, start_time, start_time + 1, sequence, sequence, offset, error,
                  timestamp=sequence)


def make_read(append, offset, position=None, client="tail"):
    return Read(PARTITION, client, 50, offset if position is None else position, offset,
                append.client, append.sequence, append.checksum)


def make_listing(start_offset, end_offset, start_time=10, client="lister"):
    return ListOffsets(PARTITION, client, start_time, start_time + 1, start_offset, end_offset)


def make_log(*appends, start_offset=0):
    """Returns appends and a final read that finds them in this order."""
    reads = [make_read(append, offset, client=FINAL_READER)
             for offset, append in enumerate(appends)]
    return [*appends, *reads[start_offset:],
            make_listing(start_offset, len(appends), 100, FINAL_READER)]


def make_deletion(offset, low_watermark, start_time=5):
    return Deletion(PARTITION, "deleter", start_time, start_time + 0.5, offset, low_watermark)


def make_lookup(timestamp, offset, start_offset=0):
    return TimeLookup(PARTITION, "searcher", 10, timestamp, offset, start_offset)


def make_commit(offset, error=None):
    return OffsetCommit(PARTITION, "committer", offset, error)


def make_fetch(offset):
    return OffsetFetch(PARTITION, "committer", offset)


def make_view(node_id, membership_epoch, view, is_primary=False):
    return ReplicaView(PARTITION, "sampler", node_id, membership_epoch, view, is_primary)


def list_failed_checks(events):
    violations = checker.find_violations(checker.PartitionHistory(events, retention_seconds=60))
    return {violation.split(":")[0] for violation in violations}


FIRST, SECOND = make_append(1, 0), make_append(2, 1)
LOG = make_log(FIRST, SECOND)
EMPTIED_LOG = [make_listing(2, 2), *make_log(FIRST, SECOND, start_offset=2)]
UNACKNOWLEDGED = make_append(1, None, PLAIN_PRODUCER, error="REQUEST_TIMED_OUT")
NOT_RETRIED = make_append(1, 0, NO_RETRY_PRODUCER)

DEFECTS = [
    ("find_lost_records", [SECOND, *make_log(FIRST)]),
    ("find_lost_records", [UNACKNOWLEDGED, make_read(UNACKNOWLEDGED, 2), *LOG]),
    ("find_lost_records", [FIRST, make_listing(0, 1, client=FINAL_READER)]),
    ("find_lost_records", [make_listing(0, 3), *LOG]),
    ("find_lost_records", [FIRST]),
    ("find_reused_offsets", [make_append(1, 1, PLAIN_PRODUCER), *LOG]),
    ("find_reused_offsets", [UNACKNOWLEDGED, make_read(UNACKNOWLEDGED, 1), *LOG]),
    ("find_changed_records", [make_read(FIRST._replace(checksum=9), 0), *LOG]),
    ("find_changed_records", make_log(FIRST)[1:]),
    ("find_read_gaps", [make_read(SECOND, 1, position=0), *LOG]),
    ("find_read_gaps", [make_read(SECOND, 1)._replace(position=None), *LOG]),
    ("find_read_gaps", [make_read(FIRST, 0, position=1), *LOG]),
    ("find_duplicates", make_log(FIRST, SECOND, FIRST)),
    ("find_duplicates", make_log(NOT_RETRIED, NOT_RETRIED)),
    ("find_producer_reordering", make_log(make_append(2, 0), make_append(1, 1))),
    ("find_producer_reordering",
     make_log(make_append(2, 0, ORDERED_PRODUCER), make_append(1, 1, ORDERED_PRODUCER))),
    ("find_producer_reordering",
     make_log(make_append(2, 0, NO_RETRY_PRODUCER), make_append(1, 1, NO_RETRY_PRODUCER))),
    ("find_real_time_reordering", make_log(make_append(1, 0, PLAIN_PRODUCER, 5), SECOND)),
    ("find_stored_refusals",
     make_log(make_append(1, None, NO_RETRY_PRODUCER, error="NotLeaderForPartitionError"))),
    ("find_idempotent_failures", [make_append(3, None, error="_FATAL"), *LOG]),
    ("find_stale_listings", [make_listing(0, 1), *LOG]),
    ("find_stale_listings", [make_listing(1, 2, start_time=90), *LOG]),
    ("find_early_deletions", [make_listing(1, 2), *make_log(FIRST, SECOND, start_offset=1)]),
    ("find_early_deletions", [make_deletion(1, 2), *EMPTIED_LOG]),
    ("find_early_deletions", [make_deletion(2, 2, start_time=20), *EMPTIED_LOG]),
    ("find_early_deletions", [make_deletion(HIGH_WATERMARK, None, start_time=0), *EMPTIED_LOG]),
    ("find_undone_deletions", [make_deletion(1, 1), *LOG]),
    ("find_undone_deletions", [make_deletion(1, 0), *LOG]),
    ("find_undone_deletions", [make_deletion(HIGH_WATERMARK, 0), *LOG]),
    ("find_undone_deletions", [make_deletion(2, 2), make_lookup(2, 1, 2), *EMPTIED_LOG]),
    ("find_wrong_time_lookups", [make_lookup(1, 1), *LOG]),
    ("find_wrong_time_lookups", [make_lookup(2, 0), *LOG]),
    ("find_wrong_time_lookups", [make_lookup(2, None), *LOG]),
    ("find_lost_commits", [make_commit(1), make_commit(2), make_fetch(1), *LOG]),
    ("find_lost_commits", [make_commit(1, "TIMEOUT"), make_fetch(1), make_fetch(None), *LOG]),
    ("find_lost_commits", [make_fetch(1), *LOG]),
    ("find_unfenced_members", [GroupJoin("", "", 2), MemberCommit("", "", 1), *LOG]),
    ("find_unfenced_members", [MemberCommit("", "", 2), GroupJoin("", "", 2), *LOG]),
    ("find_view_violations", [make_view(1, 0, 5), make_view(1, 0, 4), *LOG]),
    ("find_view_violations", [make_view(1, 1, 0), make_view(1, 0, 9), *LOG]),
    ("find_view_violations", [make_view(1, 0, 1, True), make_view(2, 0, 1, True), *LOG]),
]


@pytest.mark.parametrize("expected_check, events", DEFECTS)
def test_check_reports_defect(expected_check, events):
    assert expected_check in list_failed_checks(events)


def test_every_check_has_a_defect():
    assert {name for name, _ in DEFECTS} == {check.__name__ for check in checker.CHECKS}


@pytest.mark.parametrize("events", [
    [make_read(FIRST, 0), make_listing(0, 2), *LOG],
    make_log(FIRST, UNACKNOWLEDGED, UNACKNOWLEDGED),
    make_log(FIRST, SECOND, start_offset=1),
    [make_deletion(2, None), *LOG],
    [make_deletion(2, None), *EMPTIED_LOG],
    [make_deletion(HIGH_WATERMARK, 2), make_lookup(1, None, 2), *EMPTIED_LOG],
    [make_lookup(1, 0), make_lookup(2, 1), make_lookup(3, None), *LOG],
    [make_commit(1), make_commit(2, "TIMEOUT"), make_fetch(1), make_fetch(2), *LOG],
    [GroupJoin("", "", 1), MemberCommit("", "", 1), GroupJoin("", "", 3), *LOG],
    [make_view(1, 0, 9, True), make_view(1, 1, 0), make_view(2, 1, 0, True), *LOG],
])
def test_valid_history_is_accepted(events):
    assert not list_failed_checks(events)


@pytest.mark.parametrize("name", resources.TOLERANCES)
def test_resource_leak_is_reported(name):
    sample = {"memory_bytes": 20 << 20, "descriptor_count": 70, "disk_bytes": 200 << 20}
    assert not resources.find_growing_resources([sample] * 20, duration=0)
    samples = [{**sample, name: sample[name] * (5 + index) // 5} for index in range(20)]
    assert resources.find_growing_resources(samples, duration=0) == [name]


@pytest.mark.parametrize(("last_mebibytes", "expected_names"), [(51, []), (52, ["memory_bytes"])])
def test_long_run_accepts_three_mebibytes_of_growth(last_mebibytes, expected_names):
    samples = [{"memory_bytes": mebibytes << 20, "descriptor_count": 70, "disk_bytes": 0}
               for mebibytes in (43, 48, 50, last_mebibytes)]
    assert resources.find_growing_resources(samples, duration=3600) == expected_names
