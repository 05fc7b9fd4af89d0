"""Transactions into a plain and a compacted topic, with read_committed readers."""

import contextlib
import functools
import itertools
import json
import random
import time
import zlib
from collections import Counter
from collections.abc import Callable, Iterator
from typing import Any

from confluent_kafka import (OFFSET_BEGINNING, Consumer, KafkaError, KafkaException, Producer,
                             TopicPartition)

from harness.commands import wait_until
from harness.faults.background import repeat_in_background
from harness.faults.client_context import ClientContext, split_partition
from harness.faults.cluster import FaultCluster
from harness.faults.confluent_clients import LATEST_TIMESTAMP, make_config
from harness.faults.transaction_checker import KeyedRecord, Scan, find_violations

PARTITION_COUNT = 3
TRANSACTIONAL_WRITER_COUNT = 3
KEYS_PER_WRITER = 60
UPDATES_PER_WRITE = 4
DELETE_RETENTION_SECONDS = 15
# It only detects a hang, so that an overloaded machine fails no run.
TIMEOUT_SECONDS = 300
COMPACTED_CONFIG: dict[str, object] = {
    "cleanup.policy": "compact", "max.compaction.lag.ms": 2000,
    "delete.retention.ms": DELETE_RETENTION_SECONDS * 1000}

# The acknowledged offset of each record, by partition.
Offsets = dict[str, dict[KeyedRecord, int | None]]


def compute_checksum(value: bytes | None) -> int | None:
    return None if value is None else zlib.crc32(value)


def call_with_retries(call: Callable[[float], object]) -> None:
    """call takes a timeout. No fault may cause an error that requires an abort, or is fatal."""
    def try_call() -> bool:
        try:
            call(TIMEOUT_SECONDS)
        except KafkaException as exception:
            if not exception.args[0].retriable():
                raise
            return False
        return True

    wait_until(try_call, f"the success of {call}", TIMEOUT_SECONDS)


class Writer:
    """An idempotent producer. Each write appends to two partitions and updates some keys."""

    def __init__(self, workload: "TransactionWorkload", name: str,
                 settings: dict[str, object]) -> None:
        self.workload = workload
        self.name = name
        self.generator = random.Random(f"{workload.context.seed}:{name}")
        self.sequences = itertools.count()
        self.producer = Producer(make_config(workload.context, name) | settings
                                 | {"linger.ms": 1, "enable.idempotence": True, "log_level": 0})
        self.pending_results: list[tuple[str, KeyedRecord, Any, int | None]] = []

    def send_record(self, topic: str, index: int, key: str, value: bytes | None) -> None:
        record = KeyedRecord(self.name, next(self.sequences), key, compute_checksum(value))

        def handle_delivery(error: Any, message: Any) -> None:
            self.pending_results.append((f"{topic}/{index}", record, error, message.offset()))

        self.producer.produce(topic, value, key, index, on_delivery=handle_delivery,
                              headers={self.name: str(record.sequence)})

    def send_records(self) -> None:
        self.pending_results.clear()
        for index in self.generator.sample(range(PARTITION_COUNT), 2):
            self.send_record(self.workload.plain_topic, index, self.name,
                             self.generator.randbytes(8))
        for _ in range(UPDATES_PER_WRITE):
            # The last keys are written so rarely that their tombstones expire.
            key_index = int(KEYS_PER_WRITER * self.generator.random() ** 4)
            value = None if self.generator.random() < 0.3 else self.generator.randbytes(300)
            self.send_record(self.workload.compacted_topic, key_index % PARTITION_COUNT,
                             f"{self.name}:{key_index}", value)

    def flush_records(self) -> None:
        assert self.producer.flush(TIMEOUT_SECONDS) == 0, f"{self.name} has unanswered records"

    def mark_as_committed(self) -> None:
        for partition, record, error, offset in self.pending_results:
            assert not error, f"{record} for {partition=} failed with {error}"
            self.workload.committed_offsets[partition][record] = offset

    def write_records(self) -> None:
        self.send_records()
        self.flush_records()
        self.mark_as_committed()


class TransactionalWriter(Writer):
    """Some of its transactions also commit an offset of its group."""

    def __init__(self, workload: "TransactionWorkload", name: str) -> None:
        super().__init__(workload, name,
                         {"transactional.id": name, "transaction.timeout.ms": 900_000})
        call_with_retries(self.producer.init_transactions)
        self.consumer = workload.create_consumer(name)
        self.committed_position: int | None = None
        self.outcome_counts: Counter[str] = Counter()

    def write_records(self) -> None:
        self.producer.begin_transaction()
        self.send_records()
        position = next(self.sequences) if self.generator.random() < 0.2 else None
        if position is not None:
            call_with_retries(functools.partial(
                self.producer.send_offsets_to_transaction,
                [TopicPartition(self.workload.plain_topic, 0, position)],
                self.consumer.consumer_group_metadata()))
        self.flush_records()
        time.sleep(self.generator.choice([0, 0, 0, 0.2]))
        if self.generator.random() < 0.15:
            call_with_retries(self.producer.abort_transaction)
            self.outcome_counts["aborted_transactions"] += 1
        else:
            call_with_retries(self.producer.commit_transaction)
            self.outcome_counts["committed_transactions"] += 1
            self.mark_as_committed()
            self.committed_position = self.committed_position if position is None else position

    def check_position(self) -> None:
        partition = TopicPartition(self.workload.plain_topic, 0)
        result, = self.consumer.committed([partition], TIMEOUT_SECONDS)
        position = result.offset if result.offset >= 0 else None
        assert not result.error and position == self.committed_position, (
            f"group={self.name} has {result}, expected {self.committed_position=}")


class Reader:
    def __init__(self, workload: "TransactionWorkload", name: str) -> None:
        self.name = name
        self.start_time = time.monotonic()
        self.reads: dict[str, list[tuple[int, KeyedRecord]]] = {
            partition: [] for partition in workload.committed_offsets}
        self.stable_offsets = dict.fromkeys(self.reads, -1)
        self.consumer = workload.create_consumer(name)
        self.consumer.assign([TopicPartition(*split_partition(partition), OFFSET_BEGINNING)
                              for partition in self.reads])

    def poll_records(self) -> None:
        for message in self.consumer.consume(100_000, 0.02):
            partition = f"{message.topic()}/{message.partition()}"
            if not message.error():
                (producer, sequence), = message.headers()
                self.reads[partition].append((message.offset(), KeyedRecord(
                    producer, int(sequence), message.key().decode(),
                    compute_checksum(message.value()))))
            elif message.error().code() == KafkaError._PARTITION_EOF:
                self.stable_offsets[partition] = message.offset()
            else:
                print(f"client={self.name} error={message.error()}", flush=True)

    def read_to_end(self, end_offsets: dict[str, int]) -> None:
        """Returns only after every transaction below end_offsets has ended."""
        def has_reached_end() -> bool:
            self.poll_records()
            return all(self.stable_offsets[partition] >= offset
                       for partition, offset in end_offsets.items())

        try:
            wait_until(has_reached_end, f"client={self.name} at {end_offsets=}", TIMEOUT_SECONDS)
        except AssertionError as error:
            error.add_note(f"{self.stable_offsets=}")
            raise


class TransactionWorkload:
    """Creates two topics, which block a revert to format 7 until delete_topics."""

    def __init__(self, cluster: FaultCluster, context: ClientContext, index: int) -> None:
        self.cluster = cluster
        self.context = context
        self.plain_topic, self.compacted_topic = f"transfers-{index}", f"balances-{index}"
        cluster.create_topic(self.plain_topic, PARTITION_COUNT)
        cluster.create_topic(self.compacted_topic, PARTITION_COUNT, config=COMPACTED_CONFIG)
        self.committed_offsets: Offsets = {
            f"{topic}/{partition_index}": {} for topic in (self.plain_topic, self.compacted_topic)
            for partition_index in range(PARTITION_COUNT)}
        self.transactional_writers = [TransactionalWriter(self, f"writer-{writer_index}")
                                      for writer_index in range(TRANSACTIONAL_WRITER_COUNT)]
        self.writers = [Writer(self, "idempotent-writer", {"message.timeout.ms": 0}),
                        *self.transactional_writers]
        self.tail_reader = Reader(self, "committed-tail")
        self.check_count = 0

    def create_consumer(self, name: str, isolation_level: str = "read_committed") -> Any:
        return Consumer({**make_config(self.context, name), "group.id": name, "check.crcs": True,
                         "isolation.level": isolation_level, "enable.auto.commit": False,
                         "enable.partition.eof": True, "auto.offset.reset": "error",
                         "fetch.wait.max.ms": 100, "log_level": 0})

    def abandon_transaction(self) -> None:
        """Leaves a transaction open, which only its timeout ends."""
        writer = Writer(self, "abandoning-writer",
                        {"transactional.id": "abandoning-writer", "transaction.timeout.ms": 4000})
        call_with_retries(writer.producer.init_transactions)
        writer.producer.begin_transaction()
        # The timeout can already expire here.
        with contextlib.suppress(KafkaException):
            writer.send_records()
            writer.flush_records()

    @contextlib.contextmanager
    def run_clients(self) -> Iterator[None]:
        """The cluster must have recovered at the end of the block, which checks all records."""
        with contextlib.ExitStack() as threads:
            threads.enter_context(repeat_in_background(self.tail_reader.poll_records, 0.02))
            self.abandon_transaction()
            for writer in self.writers:
                writer.write_records()
                threads.enter_context(repeat_in_background(writer.write_records, 0.05))
            yield
        self.tail_reader.read_to_end(self.list_end_offsets())
        self.check_reader(self.tail_reader)
        self.scan_topics()
        for transactional_writer in self.transactional_writers:
            transactional_writer.check_position()
        self.check_count += 1

    def list_end_offsets(self) -> dict[str, int]:
        def try_listing() -> dict[str, int]:
            with contextlib.suppress(KafkaException):
                consumer.list_topics(timeout=10)
                results = consumer.offsets_for_times(
                    [TopicPartition(*split_partition(partition), LATEST_TIMESTAMP)
                     for partition in self.committed_offsets], 10)
                if not any(result.error for result in results):
                    return {f"{result.topic}/{result.partition}": result.offset
                            for result in results}
            return {}

        with contextlib.closing(self.create_consumer("end-lister", "read_uncommitted")) as consumer:
            return wait_until(try_listing, "the end offsets", TIMEOUT_SECONDS)

    def scan_topics(self) -> Reader:
        """Reads and checks all records with a new consumer."""
        reader = Reader(self, "committed-scan")
        with contextlib.closing(reader.consumer):
            reader.read_to_end(self.tail_reader.stable_offsets)
        self.check_reader(reader)
        return reader

    def check_reader(self, reader: Reader) -> None:
        must_see_deletions = time.monotonic() - reader.start_time < DELETE_RETENTION_SECONDS
        for partition, offsets in self.committed_offsets.items():
            scan = Scan(offsets, reader.reads[partition],
                        partition.startswith(self.compacted_topic), must_see_deletions)
            if violations := find_violations(scan):
                path = self.cluster.directory / "failed-scan.json"
                path.write_text(json.dumps({"writes": list(offsets.items()), "reads": scan.reads}))
                raise AssertionError("\n".join(
                    [f"violations of client={reader.name} in {partition=}, {path=}:", *violations]))

    def wait_for_compaction(self) -> None:
        """Only the last batch of a partition may repeat a key."""
        def is_compacted() -> bool:
            return all(len(reads) <= len({record.key for _, record in reads}) + UPDATES_PER_WRITE
                       for partition, reads in self.scan_topics().reads.items()
                       if partition.startswith(self.compacted_topic))

        wait_until(is_compacted, f"the compaction of {self.compacted_topic}", TIMEOUT_SECONDS)

    def count_results(self) -> Counter[str]:
        counts = Counter(committed_records=sum(map(len, self.committed_offsets.values())),
                         abandoned_transactions=self.check_count)
        return sum((writer.outcome_counts for writer in self.transactional_writers), counts)

    def delete_topics(self) -> None:
        for client in (self.tail_reader.consumer,
                       *(writer.consumer for writer in self.transactional_writers)):
            client.close()
        # A producer has no close method, so it ends with its last reference.
        self.writers.clear()
        self.transactional_writers.clear()
        for topic in (self.plain_topic, self.compacted_topic):
            self.cluster.run_admin("topic", "delete", topic, "--purge")
