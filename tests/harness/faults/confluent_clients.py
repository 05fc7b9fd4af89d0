"""Clients that use confluent-kafka (librdkafka)."""

import contextlib
import functools
import random
import sys
import time
from collections.abc import Iterator
from typing import Any

from confluent_kafka import OFFSET_BEGINNING, Consumer, KafkaException, Producer, TopicPartition

from harness.faults.client_context import (TIMESTAMP_LIMIT, ClientContext, ReadRecorder, Record,
                                           split_partition)
from harness.faults.history import (IDEMPOTENT_PRODUCER, ListOffsets, OffsetCommit, OffsetFetch,
                                    TimeLookup)
from harness.faults.security import PASSWORD, USER_NAME

EARLIEST_TIMESTAMP = -2
LATEST_TIMESTAMP = -1


def make_config(context: ClientContext, client: str) -> dict[str, Any]:
    config = {"bootstrap.servers": context.bootstrap, "client.id": client,
              "reconnect.backoff.max.ms": 500}
    if context.tls_context:
        config |= {"security.protocol": "SASL_SSL", "ssl.ca.location": str(context.ca_path),
                   "sasl.mechanism": "SCRAM-SHA-256", "sasl.username": USER_NAME,
                   "sasl.password": PASSWORD}
    return config


@contextlib.contextmanager
def open_consumer(context: ClientContext, client: str) -> Iterator[Any]:
    consumer = Consumer({**make_config(context, client), "group.id": client, "check.crcs": True,
                         "enable.auto.commit": False, "auto.offset.reset": "earliest"})
    yield consumer
    consumer.close()


def run_producer(context: ClientContext, client: str) -> None:
    def handle_delivery(record: Record, start_time: float, error: Any, message: Any) -> None:
        context.history.write_event(
            record.make_append(start_time, message.offset(), error.name() if error else None))

    producer = Producer({**make_config(context, client), "message.timeout.ms": 0, "linger.ms": 1,
                         "enable.idempotence": client == IDEMPOTENT_PRODUCER,
                         "batch.size": 100_000})
    for record in context.generate_records(client):
        topic, index = split_partition(record.partition)
        producer.produce(topic, record.value, record.key, index, timestamp=record.timestamp,
                         on_delivery=functools.partial(handle_delivery, record, time.monotonic()))
        producer.poll(0)
    producer.flush()


def poll_records(consumer: Any, recorder: ReadRecorder, max_count: int, timeout: float) -> None:
    for message in consumer.consume(max_count, timeout):
        if message.error():
            print(f"client={recorder.client} error={message.error()}", file=sys.stderr)
        else:
            recorder.record_read(Record(f"{message.topic()}/{message.partition()}", message.key(),
                                        message.value(), message.timestamp()[1]), message.offset())


def run_tailing_consumer(context: ClientContext, client: str) -> None:
    recorder = ReadRecorder(context, client)
    with open_consumer(context, client) as consumer:
        consumer.assign([TopicPartition(*split_partition(partition), OFFSET_BEGINNING)
                         for partition in context.partitions])
        while not recorder.has_reached_end():
            poll_records(consumer, recorder, 1000, 0.02)


def list_offsets(context: ClientContext, client: str, consumer: Any,
                 partition: str) -> ListOffsets | None:
    topic, index = split_partition(partition)
    start_time = time.monotonic()
    with contextlib.suppress(KafkaException):
        # get_watermark_offsets reports the end as the start if only its first request fails.
        results = [consumer.offsets_for_times([TopicPartition(topic, index, timestamp)], 2)[0]
                   for timestamp in (EARLIEST_TIMESTAMP, LATEST_TIMESTAMP)]
        if not any(result.error for result in results):
            offsets = [result.offset for result in results]
            listing = ListOffsets(partition, client, start_time, time.monotonic(), *offsets)
            context.history.write_event(listing)
            return listing
    # A consumer without an assignment does not refresh its metadata after a connection failure.
    with contextlib.suppress(KafkaException):
        consumer.list_topics(timeout=2)
    return None


def run_offset_lister(context: ClientContext, client: str) -> None:
    with open_consumer(context, client) as consumer:
        for partition in context.cycle_partitions(0.02):
            list_offsets(context, client, consumer, partition)


def run_time_searcher(context: ClientContext, client: str) -> None:
    """Timestamps are uniformly random, and each lookup matches one record in 256 to 65,536."""
    generator = random.Random(context.seed)
    with open_consumer(context, client) as consumer:
        for partition in context.cycle_partitions(0.3):
            timestamp = TIMESTAMP_LIMIT - (TIMESTAMP_LIMIT >> generator.randint(8, 16))
            query = TopicPartition(*split_partition(partition), timestamp)
            start_time = time.monotonic()
            result = None
            with contextlib.suppress(KafkaException):
                result, = consumer.offsets_for_times([query], 2)
            listing = list_offsets(context, client, consumer, partition)
            if listing and result and not result.error:
                context.history.write_event(TimeLookup(
                    partition, client, start_time, timestamp,
                    result.offset if result.offset >= 0 else None, listing.start_offset))


def run_replaying_consumer(context: ClientContext, client: str) -> None:
    """Reads from random retained offsets, which are served from segment files."""
    generator = random.Random(context.seed)
    recorder = ReadRecorder(context, client)
    with open_consumer(context, client) as consumer:
        for partition in context.cycle_partitions(0.3):
            listing = list_offsets(context, client, consumer, partition)
            if listing and listing.start_offset < listing.end_offset:
                offset = generator.randrange(listing.start_offset, listing.end_offset)
                recorder.positions[partition] = offset
                consumer.assign([TopicPartition(*split_partition(partition), offset)])
                poll_records(consumer, recorder, 30, 1)
                consumer.unassign()


def run_offset_committer(context: ClientContext, client: str) -> None:
    with open_consumer(context, client) as consumer:
        for offset, partition in enumerate(context.cycle_partitions(0.05)):
            request = [TopicPartition(*split_partition(partition), offset)]
            with contextlib.suppress(KafkaException):
                result, = consumer.committed([TopicPartition(*split_partition(partition))], 5)
                if not result.error:
                    context.history.write_event(OffsetFetch(
                        partition, client, result.offset if result.offset >= 0 else None))
            try:
                error = consumer.commit(offsets=request, asynchronous=False)[0].error
            except KafkaException as exception:
                error = exception.args[0]
            context.history.write_event(
                OffsetCommit(partition, client, offset, error.name() if error else None))
