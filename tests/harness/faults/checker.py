"""Checks the history of one partition against the promises in docs/guarantees.md.

It shares no code with vrlog or vrlog-bench.
"""

import bisect
import itertools
import math
from collections.abc import Callable, Iterable, Iterator

from harness.faults.history import (FINAL_READER, HIGH_WATERMARK, IDEMPOTENT_PRODUCER,
                                    NO_RETRY_PRODUCER, ORDERED_PRODUCER, Append, Deletion, Event,
                                    GroupJoin, ListOffsets, MemberCommit, OffsetCommit, OffsetFetch,
                                    Read, ReplicaView, TimeLookup)

MAX_VIOLATIONS_PER_CHECK = 3

# From this version, a producer without idempotence may have several batches in flight.
FIRST_ORIGIN_FORMAT_VERSION = 7


class RunningMaximum:
    def __init__(self, timed_values: Iterable[tuple[float, float]]) -> None:
        pairs = sorted(timed_values)
        self.times = [time for time, _ in pairs]
        self.maxima: list[float] = list(
            itertools.accumulate([0, *(value for _, value in pairs)], max))

    def get_value_before(self, time: float) -> float:
        return self.maxima[bisect.bisect_left(self.times, time)]


class PartitionHistory:
    def __init__(self, events: Iterable[Event], retention_seconds: float = math.inf,
                 min_format_version: int = FIRST_ORIGIN_FORMAT_VERSION) -> None:
        self.events = list(events)
        self.retention_seconds = retention_seconds
        self.min_format_version = min_format_version
        self.appends = {(event.client, event.sequence): event for event in self.events
                        if isinstance(event, Append)}
        self.reads = [event for event in self.events if isinstance(event, Read)]
        self.listings = [event for event in self.events if isinstance(event, ListOffsets)]
        # An acknowledgement makes the same statement about an offset as a read.
        self.observations = self.reads + [
            Read(append.partition, append.client, append.end_time, append.offset, append.offset,
                 append.client, append.sequence, append.checksum)
            for append in self.appends.values() if append.offset is not None]
        self.log = {read.offset: self.appends[read.producer, read.sequence]
                    for read in sorted(self.observations, key=lambda read: read.offset)
                    if (read.producer, read.sequence) in self.appends}
        self.known_end_offset = RunningMaximum(
            [(read.end_time, read.offset + 1) for read in self.observations]
            + [(listing.end_time, listing.end_offset) for listing in self.listings])
        self.deletions = [event for event in self.events if isinstance(event, Deletion)]
        self.requested_start_offset = RunningMaximum(
            (deletion.start_time, deletion.offset) for deletion in self.deletions)
        # A deletion up to HIGH_WATERMARK may cover the records that were sent before it ended.
        self.deletable_send_time = RunningMaximum(
            (deletion.start_time, deletion.end_time) for deletion in self.deletions
            if deletion.offset == HIGH_WATERMARK)

    def get_known_end_offset(self, time: float) -> float:
        """Returns the highest end offset that any client had learned before time."""
        return self.known_end_offset.get_value_before(time)

    def can_start_at(self, offset: int, time: float) -> bool:
        """Returns whether retention or a request may have deleted all below offset by time."""
        if 0 <= offset <= self.requested_start_offset.get_value_before(time):
            return True
        last_append = next((self.log[index] for index in range(offset - 1, -1, -1)
                            if index in self.log), None)
        return last_append is not None and (
            time - last_append.start_time >= self.retention_seconds
            or last_append.start_time < self.deletable_send_time.get_value_before(time))


def find_lost_records(history: PartitionHistory) -> Iterator[str]:
    listings = [listing for listing in history.listings if listing.client == FINAL_READER]
    if not listings:
        yield "the history has no final read"
        return
    final = listings[-1]
    if (known_end_offset := history.get_known_end_offset(final.start_time)) > final.end_offset:
        yield f"{final} ends below known_end_offset={known_end_offset}"
    final_offsets = {read.offset for read in history.reads if read.client == FINAL_READER}
    for read in history.observations:
        if read.offset >= final.start_offset and read.offset not in final_offsets:
            yield f"{read} is not in the final log"


def find_reused_offsets(history: PartitionHistory) -> Iterator[str]:
    first_reads: dict[int, Read] = {}
    for read in history.observations:
        first = first_reads.setdefault(read.offset, read)
        if (first.producer, first.sequence) != (read.producer, read.sequence):
            yield f"{first} and {read} have one offset"


def find_changed_records(history: PartitionHistory) -> Iterator[str]:
    for read in history.reads:
        append = history.appends.get((read.producer, read.sequence))
        if append is None or append.checksum != read.checksum:
            yield f"{read} differs from {append}"


def find_read_gaps(history: PartitionHistory) -> Iterator[str]:
    for read in history.reads:
        position = read.position or 0
        if read.offset < position or (read.offset > position
                                      and not history.can_start_at(read.offset, read.end_time)):
            yield f"{read} is not at the consumer's position"


def find_duplicates(history: PartitionHistory) -> Iterator[str]:
    first_offsets: dict[Append, int] = {}
    for offset, append in history.log.items():
        first_offset = first_offsets.setdefault(append, offset)
        if first_offset != offset and append.client in (IDEMPOTENT_PRODUCER, NO_RETRY_PRODUCER):
            yield f"{append} is stored at offsets {first_offset} and {offset}"


def find_producer_reordering(history: PartitionHistory) -> Iterator[str]:
    """PLAIN_PRODUCER is exempt, because it sends its retries behind later batches."""
    clients = [IDEMPOTENT_PRODUCER, ORDERED_PRODUCER]
    if history.min_format_version >= FIRST_ORIGIN_FORMAT_VERSION:
        clients.append(NO_RETRY_PRODUCER)
    for client in clients:
        appends = [append for offset, append in history.log.items()
                   if append.client == client and append.offset == offset]
        for previous, current in itertools.pairwise(appends):
            if current.sequence < previous.sequence:
                yield f"{current} is stored after {previous}"


def find_real_time_reordering(history: PartitionHistory) -> Iterator[str]:
    for offset, append in history.log.items():
        if offset < (end_offset := history.get_known_end_offset(append.start_time)):
            yield f"{append} has offset={offset}, but was sent after end_offset={end_offset}"


def find_stored_refusals(history: PartitionHistory) -> Iterator[str]:
    for offset, append in history.log.items():
        if append.client == NO_RETRY_PRODUCER and append.error == "NotLeaderForPartitionError":
            yield f"{append} is stored at offset={offset}"


def find_idempotent_failures(history: PartitionHistory) -> Iterator[str]:
    """The producer has no delivery timeout, so only an error that it cannot retry reaches it."""
    for append in history.appends.values():
        if append.client == IDEMPOTENT_PRODUCER and append.error:
            yield f"{append} failed"


def find_stale_listings(history: PartitionHistory) -> Iterator[str]:
    for listing in history.listings:
        if listing.end_offset < (end_offset := history.get_known_end_offset(listing.start_time)):
            yield f"{listing} was requested after end_offset={end_offset}"
    for previous, current in itertools.pairwise(history.listings):
        if previous.end_time < current.start_time and current.start_offset < previous.start_offset:
            yield f"{current} starts below {previous}"


def find_early_deletions(history: PartitionHistory) -> Iterator[str]:
    for listing in history.listings:
        if not history.can_start_at(listing.start_offset, listing.end_time):
            yield f"{listing} violates retention_seconds={history.retention_seconds}"


def find_undone_deletions(history: PartitionHistory) -> Iterator[str]:
    low_watermark = RunningMaximum(
        (deletion.end_time, max(deletion.offset, deletion.low_watermark,
                                history.get_known_end_offset(deletion.start_time)
                                if deletion.offset == HIGH_WATERMARK else 0))
        for deletion in history.deletions if deletion.low_watermark is not None)
    for event in history.events:
        if isinstance(event, ListOffsets | TimeLookup):
            offset = event.start_offset if isinstance(event, ListOffsets) else event.offset
            min_offset = low_watermark.get_value_before(event.start_time)
            if offset is not None and offset < min_offset:
                yield f"{event} follows a deletion below offset={min_offset}"


def find_wrong_time_lookups(history: PartitionHistory) -> Iterator[str]:
    records = sorted((append.timestamp, offset) for offset, append in history.log.items())
    for lookup in history.events:
        if isinstance(lookup, TimeLookup):
            matching_offsets = {
                offset for _, offset in records[bisect.bisect(records, (lookup.timestamp,)):]}
            end_offset = (history.get_known_end_offset(lookup.start_time)
                          if lookup.offset is None else lookup.offset)
            if any(lookup.start_offset <= offset < end_offset for offset in matching_offsets):
                yield f"{lookup} skips a matching record"
            if lookup.offset in history.log and lookup.offset not in matching_offsets:
                yield f"{lookup} names a record with a lower timestamp"


def find_lost_commits(history: PartitionHistory) -> Iterator[str]:
    """One client commits and fetches in turn. A failed commit may take effect at any later time."""
    committed_offset = None
    failed_offsets = set()
    for event in history.events:
        if isinstance(event, OffsetCommit) and event.error:
            failed_offsets.add(event.offset)
        elif isinstance(event, OffsetCommit):
            committed_offset = event.offset
        elif isinstance(event, OffsetFetch) and event.offset in failed_offsets:
            committed_offset = event.offset
        elif isinstance(event, OffsetFetch) and event.offset != committed_offset:
            yield f"{event} differs from committed_offset={committed_offset}"


def find_unfenced_members(history: PartitionHistory) -> Iterator[str]:
    """One client joins and commits in turn."""
    generation = 0
    for event in history.events:
        if isinstance(event, GroupJoin | MemberCommit):
            if event.generation < generation + isinstance(event, GroupJoin):
                yield f"{event} follows generation={generation}"
            generation = max(generation, event.generation)


def find_view_violations(history: PartitionHistory) -> Iterator[str]:
    last_views: dict[int, tuple[int, int]] = {}
    primaries: dict[tuple[int, int], int] = {}
    for event in history.events:
        if isinstance(event, ReplicaView):
            view = (event.membership_epoch, event.view)
            if view < last_views.get(event.node_id, view):
                yield f"{event} follows view={last_views[event.node_id]}"
            if event.is_primary and primaries.setdefault(view, event.node_id) != event.node_id:
                yield f"{event} shares its view with primary={primaries[view]}"
            last_views[event.node_id] = view


CHECKS: list[Callable[[PartitionHistory], Iterator[str]]] = [
    find_lost_records, find_reused_offsets, find_changed_records, find_read_gaps, find_duplicates,
    find_producer_reordering, find_real_time_reordering, find_stored_refusals,
    find_idempotent_failures, find_stale_listings, find_early_deletions, find_undone_deletions,
    find_wrong_time_lookups, find_lost_commits, find_unfenced_members, find_view_violations]


def find_violations(history: PartitionHistory) -> list[str]:
    return [f"{check.__name__}: {message}" for check in CHECKS
            for message in itertools.islice(check(history), MAX_VIOLATIONS_PER_CHECK)]
