"""The events that clients record, and their file format: one JSON array for each line.

A partition is named "topic/index". Times are CLOCK_MONOTONIC seconds. start_time precedes the
request, and end_time follows the response.
"""

import json
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple, get_args


class Append(NamedTuple):
    """sequence counts the records of one client in one partition. offset is None after an error."""
    partition: str
    client: str
    start_time: float
    end_time: float
    sequence: int
    checksum: int
    offset: int | None
    error: str | None
    timestamp: int


class Read(NamedTuple):
    """position is the offset that the consumer expected, or None for the start of the log."""
    partition: str
    client: str
    end_time: float
    position: int | None
    offset: int
    producer: str
    sequence: int
    checksum: int


class ListOffsets(NamedTuple):
    partition: str
    client: str
    start_time: float
    end_time: float
    start_offset: int
    end_offset: int


class TimeLookup(NamedTuple):
    """offset is None if no record reaches timestamp. start_offset was listed afterwards."""
    partition: str
    client: str
    start_time: float
    timestamp: int
    offset: int | None
    start_offset: int


class Deletion(NamedTuple):
    """A DeleteRecords request that was not refused. low_watermark is None without a result."""
    partition: str
    client: str
    start_time: float
    end_time: float
    offset: int
    low_watermark: int | None


class OffsetCommit(NamedTuple):
    partition: str
    client: str
    offset: int
    error: str | None


class OffsetFetch(NamedTuple):
    """offset is None if the group has no committed offset."""
    partition: str
    client: str
    offset: int | None


class GroupJoin(NamedTuple):
    """A new member has joined the consumer group that is named after the client."""
    partition: str
    client: str
    generation: int


class MemberCommit(NamedTuple):
    """The coordinator accepted an offset commit from a member of that group."""
    partition: str
    client: str
    generation: int


class ReplicaView(NamedTuple):
    """A node reported that it is the primary or a backup of a view."""
    partition: str
    client: str
    node_id: int
    membership_epoch: int
    view: int
    is_primary: bool


Event = (Append | Read | ListOffsets | TimeLookup | Deletion | OffsetCommit | OffsetFetch
         | GroupJoin | MemberCommit | ReplicaView)
EVENT_TYPES = {event_type.__name__: event_type for event_type in get_args(Event)}

IDEMPOTENT_PRODUCER = "confluent-idempotent"
PLAIN_PRODUCER = "confluent-plain"
ORDERED_PRODUCER = "python-ordered"
NO_RETRY_PRODUCER = "python-no-retry"
PRODUCERS = (IDEMPOTENT_PRODUCER, PLAIN_PRODUCER, ORDERED_PRODUCER, NO_RETRY_PRODUCER)
# It reads each log after the producers have stopped, and then lists its offsets.
FINAL_READER = "final"
# As the offset of a Deletion, it means the end of the log.
HIGH_WATERMARK = -1


class HistoryWriter:
    """Each event is one write with O_APPEND, so threads and processes can share a file."""

    def __init__(self, path: Path) -> None:
        self.file = path.open("ab", buffering=0)

    def write_event(self, event: Event) -> None:
        line = json.dumps([type(event).__name__, *event], separators=(",", ":")) + "\n"
        self.file.write(line.encode())


def parse_event(line: str | bytes) -> Event:
    type_name, *fields = json.loads(line)
    event: Event = EVENT_TYPES[type_name](*fields)
    return event


def read_events(path: Path, partition: str | None = None) -> Iterator[Event]:
    quoted_partition = json.dumps(partition) if partition else ""
    with path.open() as file:
        yield from (parse_event(line) for line in file if quoted_partition in line)
