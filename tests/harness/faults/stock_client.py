"""One librdkafka client of a StockLoad. StockClient.java has the same interface.

Arguments: TOPIC RATE SAMPLE_FILE [PROPERTY=VALUE...]. With a RATE of 0 it is a consumer. It runs
until its input ends, and prints the events `active`, `assigned` and `failed` with their times.
"""

import functools
import itertools
import random
import struct
import sys
import threading
import time
from typing import Any, BinaryIO

from confluent_kafka import Consumer, Producer

# The start of a value: the scheduled time in ns of CLOCK_MONOTONIC, and the producer.
RECORD_ID = struct.Struct(">qi")
# Follows the record ID in a sample: the partition, the offset and the completion time.
RESULT = struct.Struct(">iqq")
VALUE_SIZE = 100
KEY_COUNT = 10_000


def print_event(name: str, detail: object = "") -> None:
    print(name, time.monotonic_ns(), detail, flush=True)


@functools.cache
def print_active_once() -> None:
    print_event("active")


def write_sample(file: BinaryIO, error: Any, message: Any) -> None:
    if error:
        return print_event("failed", error)
    print_active_once()
    offset = message.offset()
    file.write(message.value()[:RECORD_ID.size] + RESULT.pack(
        message.partition(), -1 if offset is None else offset, time.monotonic_ns()))


def produce_records(config: dict[str, str], topic: str, rate: int, file: BinaryIO,
                    input_reader: threading.Thread) -> None:
    producer = Producer(config, on_delivery=functools.partial(write_sample, file))
    producer_id = random.getrandbits(31)
    for scheduled_time in itertools.count(time.monotonic_ns(), 10**9 // rate):
        while time.monotonic_ns() < scheduled_time:
            producer.poll(0.001)
        if not input_reader.is_alive():
            break
        # A log-uniform key has a Zipf distribution with the exponent 1.
        key = str(int(KEY_COUNT ** random.random()))
        value = RECORD_ID.pack(scheduled_time, producer_id).ljust(VALUE_SIZE)
        try:
            producer.produce(topic, value, key)
        except BufferError as error:
            print_event("failed", error)
            producer.poll(0)
    producer.flush()


def consume_records(config: dict[str, str], topic: str, file: BinaryIO,
                    input_reader: threading.Thread) -> None:
    consumer = Consumer(config)
    consumer.subscribe([topic], on_assign=lambda *_: print_event("assigned"))
    while input_reader.is_alive():
        if (message := consumer.poll(0.1)) is None:
            file.flush()
        else:
            write_sample(file, message.error(), message)


def main() -> None:
    topic, rate, path, *properties = sys.argv[1:]
    config = dict(item.split("=", 1) for item in properties)
    input_reader = threading.Thread(target=sys.stdin.read, daemon=True)
    input_reader.start()
    with open(path, "wb") as file:
        if int(rate):
            produce_records(config, topic, int(rate), file, input_reader)
        else:
            consume_records(config, topic, file, input_reader)


if __name__ == "__main__":
    main()
