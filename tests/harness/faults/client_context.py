"""What the producers and consumers of one workload share."""

import random
import threading
import time
import zlib
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

from harness.faults.history import Append, HistoryWriter, Read
from harness.faults.security import get_tls_context

PADDING_SIZES = (0, 80, 1000, 16_000)
PADDING_WEIGHTS = (5, 90, 4.5, 0.5)
BURST_SIZES = (1, 30)
BURST_WEIGHTS = (98, 2)
TIMESTAMP_LIMIT = 1 << 41


def split_partition(partition: str) -> tuple[str, int]:
    topic, index = partition.split("/")
    return topic, int(index)


class Record(NamedTuple):
    """key is "producer:sequence"."""
    partition: str
    key: bytes
    value: bytes
    timestamp: int

    def get_identity(self) -> tuple[str, int, int]:
        """Returns the producer, the sequence and the checksum."""
        producer, sequence = self.key.decode().split(":")
        return producer, int(sequence), zlib.crc32(b"%d:%b" % (self.timestamp, self.value))

    def make_append(self, start_time: float, offset: int, error: str | None = None) -> Append:
        client, sequence, checksum = self.get_identity()
        return Append(self.partition, client, start_time, time.monotonic(), sequence, checksum,
                      None if error else offset, error, self.timestamp)


class ClientContext:
    def __init__(self, history_path: str, bootstrap: str, admin: str, partitions: list[str],
                 rate: float, seed: int, tls_directory: str) -> None:
        """rate is the number of records that each producer sends in a second."""
        self.history = HistoryWriter(Path(history_path))
        self.bootstrap = bootstrap
        self.admin = admin
        self.partitions = partitions
        self.rate = rate
        self.seed = seed
        self.ca_path = Path(tls_directory, "ca.crt")
        self.tls_context = get_tls_context(Path(tls_directory))
        self.stop_event = threading.Event()
        # Empty until all producers have finished.
        self.end_offsets: dict[str, int] = {}

    def generate_records(self, client: str) -> Iterator[Record]:
        """Yields bursts of records of mixed sizes, Zipf-distributed over the partitions."""
        generator = random.Random(f"{self.seed}:{client}")
        weights = [1 / (index + 1) for index in range(len(self.partitions))]
        sequences: Counter[str] = Counter()
        while not self.stop_event.is_set():
            burst_size, = generator.choices(BURST_SIZES, BURST_WEIGHTS)
            for partition in generator.choices(self.partitions, weights, k=burst_size):
                sequences[partition] += 1
                value = generator.randbytes(*generator.choices(PADDING_SIZES, PADDING_WEIGHTS))
                yield Record(partition, f"{client}:{sequences[partition]}".encode(), value,
                             generator.randrange(1, TIMESTAMP_LIMIT))
            self.stop_event.wait(burst_size / self.rate)

    def cycle_partitions(self, interval: float) -> Iterator[str]:
        generator = random.Random(self.seed)
        while not self.stop_event.wait(interval):
            yield generator.choice(self.partitions)


class ReadRecorder:
    """Tracks the positions of one consumer."""

    def __init__(self, context: ClientContext, client: str) -> None:
        self.context = context
        self.client = client
        self.positions: dict[str, int] = {}

    def record_read(self, record: Record, offset: int) -> None:
        self.context.history.write_event(
            Read(record.partition, self.client, time.monotonic(),
                 self.positions.get(record.partition), offset, *record.get_identity()))
        self.positions[record.partition] = offset + 1

    def has_reached_end(self) -> bool:
        return bool(self.context.end_offsets) and all(
            self.positions.get(partition, 0) >= end_offset
            for partition, end_offset in self.context.end_offsets.items())
