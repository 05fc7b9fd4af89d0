"""Checks what a read_committed reader got from one partition, which may be compacted.

Each producer has its own keys, and its sequences rise in the order of its writes.
"""

import itertools
from collections.abc import Callable, Iterable, Iterator
from typing import NamedTuple

from harness.faults.checker import MAX_VIOLATIONS_PER_CHECK


class KeyedRecord(NamedTuple):
    """checksum is None for a tombstone."""
    producer: str
    sequence: int
    key: str
    checksum: int | None


class Scan(NamedTuple):
    """One reader's records, from the start of a partition to its end."""
    # The acknowledged offset is None if librdkafka did not report it.
    committed_offsets: dict[KeyedRecord, int | None]
    reads: list[tuple[int, KeyedRecord]]
    is_compacted: bool = False
    # The reader took less than delete.retention.ms.
    must_see_deletions: bool = True


def get_last_records(records: Iterable[KeyedRecord]) -> dict[str, KeyedRecord]:
    return {record.key: record for record in sorted(records)}


def find_uncommitted_reads(scan: Scan) -> Iterator[str]:
    for offset, record in scan.reads:
        if record not in scan.committed_offsets:
            yield f"{record} at {offset=} was not committed"


def find_moved_records(scan: Scan) -> Iterator[str]:
    for offset, record in scan.reads:
        if (acknowledged_offset := scan.committed_offsets.get(record)) not in (None, offset):
            yield f"{record} has {offset=}, expected {acknowledged_offset=}"


def find_unordered_reads(scan: Scan) -> Iterator[str]:
    last_offset = -1
    last_sequences: dict[str, int] = {}
    for offset, record in scan.reads:
        last_sequence = last_sequences.get(record.producer, -1)
        if offset <= last_offset or record.sequence <= last_sequence:
            yield f"{record} at {offset=} follows {last_offset=} and {last_sequence=}"
        last_offset, last_sequences[record.producer] = offset, record.sequence


def find_skipped_records(scan: Scan) -> Iterator[str]:
    """Compaction may remove a tombstone, and a record whose key has a later committed one."""
    expected_records = set(scan.committed_offsets)
    if scan.is_compacted:
        expected_records = {record for record in get_last_records(expected_records).values()
                            if record.checksum is not None}
    for record in sorted(expected_records - {record for _, record in scan.reads}):
        yield f"{record} at offset={scan.committed_offsets[record]} was not read"


def find_restored_keys(scan: Scan) -> Iterator[str]:
    if not scan.must_see_deletions:
        return
    last_writes = get_last_records(scan.committed_offsets)
    for key, record in get_last_records(record for _, record in scan.reads).items():
        last_write = last_writes.get(key)
        if last_write and last_write.checksum is None and record.checksum is not None:
            yield f"{record} is the last record of a key that {last_write} has deleted"


CHECKS: list[Callable[[Scan], Iterator[str]]] = [
    find_uncommitted_reads, find_moved_records, find_unordered_reads, find_skipped_records,
    find_restored_keys]


def find_violations(scan: Scan) -> list[str]:
    return [f"{check.__name__}: {message}" for check in CHECKS
            for message in itertools.islice(check(scan), MAX_VIOLATIONS_PER_CHECK)]
