"""Each check of a read_committed reader fails on the defect that it names."""

import pytest

from harness.faults import transaction_checker
from harness.faults.transaction_checker import KeyedRecord, Scan

OLD = KeyedRecord("writer", 0, "key", 10)
NEW = KeyedRecord("writer", 1, "key", 11)
TOMBSTONE = KeyedRecord("writer", 2, "key", None)
UPDATED = {OLD: 0, NEW: 2}
DELETED = {**UPDATED, TOMBSTONE: 4}
DEFECTS = [
    ("find_uncommitted_reads", Scan({OLD: 0}, [(0, OLD), (2, NEW)])),
    ("find_uncommitted_reads", Scan(UPDATED, [(0, OLD._replace(checksum=0)), (2, NEW)], True)),
    ("find_moved_records", Scan(UPDATED, [(0, OLD), (3, NEW)])),
    ("find_unordered_reads", Scan({OLD: None}, [(0, OLD), (1, OLD)])),
    ("find_unordered_reads", Scan({OLD: None, NEW: None}, [(1, OLD), (1, NEW)])),
    ("find_skipped_records", Scan(UPDATED, [(2, NEW)])),
    ("find_skipped_records", Scan(UPDATED, [(0, OLD)], True)),
    ("find_restored_keys", Scan(DELETED, [(2, NEW)], True)),
]


@pytest.mark.parametrize("expected_check, scan", DEFECTS)
def test_check_reports_defect(expected_check, scan):
    violations = transaction_checker.find_violations(scan)
    assert {violation.split(":")[0] for violation in violations} == {expected_check}


def test_every_check_has_a_defect():
    assert {name for name, _ in DEFECTS} == {check.__name__ for check in transaction_checker.CHECKS}


@pytest.mark.parametrize("scan", [
    Scan({OLD: None, NEW: 2}, [(0, OLD), (2, NEW)]),
    Scan(UPDATED, [(2, NEW)], True),
    Scan(DELETED, [(2, NEW), (4, TOMBSTONE)], True),
    Scan(DELETED, [], True),
    Scan(DELETED, [(2, NEW)], True, must_see_deletions=False),
])
def test_valid_scan_is_accepted(scan):
    assert not transaction_checker.find_violations(scan)
