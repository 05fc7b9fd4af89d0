"""Sends DeleteRecords to random nodes during faults. The packaged Python clients lack it."""

import contextlib
import random
import time
from typing import Any

from kafka.protocol.api import Request, Response
from kafka.protocol.offset import OffsetRequest
from kafka.protocol.types import Array, Int16, Int32, Int64, Schema, String

from harness.faults.cluster import FaultCluster
from harness.faults.confluent_clients import EARLIEST_TIMESTAMP, LATEST_TIMESTAMP
from harness.faults.history import HIGH_WATERMARK, Deletion, HistoryWriter
from harness.faults.produce_connection import KafkaConnection

TOPIC = "expiring"
# Only retention deletes from the topic's other partitions.
PARTITION_INDEXES = (1, 3, 5)
UNSUPPORTED_VERSION = 35
REQUEST_TIMEOUT_SECONDS = 0.5
# A request is abandoned only once its node has received the close of the connection.
CLOSE_DELAY_SECONDS = 0.2


def make_topic_array(*fields: tuple[str, Any]) -> Any:
    return Array(("name", String()), ("partitions", Array(("index", Int32), *fields)))


class DeleteRecordsResponse(Response):  # type: ignore[misc]
    API_KEY = 21
    API_VERSION = 0
    SCHEMA = Schema(("throttle_time_ms", Int32),
                    ("topics", make_topic_array(("low_watermark", Int64), ("error", Int16))))


class DeleteRecordsRequest(Request):  # type: ignore[misc]
    API_KEY = 21
    API_VERSION = 0
    RESPONSE_TYPE = DeleteRecordsResponse
    SCHEMA = Schema(("topics", make_topic_array(("offset", Int64))), ("timeout_ms", Int32))


def make_deletion(topic: str, index: int, offset: int) -> DeleteRecordsRequest:
    return DeleteRecordsRequest([(topic, [(index, offset)])], 30_000)


def make_listing(topic: str, index: int, timestamp: int) -> Any:
    return OffsetRequest[1](-1, [(topic, [(index, timestamp)])])


class RecordDeleter:
    def __init__(self, cluster: FaultCluster, seed: int) -> None:
        self.cluster = cluster
        self.generator = random.Random(f"{seed}:deletions")

    def call_random_node(self, request: Any) -> Any:
        """Returns the fields of the response's only partition."""
        address = self.cluster.get_kafka_address(self.generator.choice(self.cluster.node_ids))
        with KafkaConnection(address, REQUEST_TIMEOUT_SECONDS,
                             self.cluster.tls_context) as connection:
            connection.send_request(request)
            return connection.read_response().topics[0][1][0]

    def choose_offset(self, index: int) -> int:
        """Returns an offset in the oldest eighth of the log, or else HIGH_WATERMARK."""
        with contextlib.suppress(OSError):
            start, end = (self.call_random_node(make_listing(TOPIC, index, timestamp))[-1]
                          for timestamp in (EARLIEST_TIMESTAMP, LATEST_TIMESTAMP))
            if 0 <= start <= end:
                return self.generator.randint(start, start + (end - start) // 8)
        return HIGH_WATERMARK

    def delete_records(self) -> None:
        index = self.generator.choice(PARTITION_INDEXES)
        self.delete_below(index, self.choose_offset(index))

    def delete_below(self, index: int, offset: int) -> None:
        start_time = time.monotonic()
        try:
            _, low_watermark, error = self.call_random_node(make_deletion(TOPIC, index, offset))
            end_time = time.monotonic()
        except ConnectionRefusedError:
            return
        except OSError:
            error, end_time = None, time.monotonic() + CLOSE_DELAY_SECONDS
        if error != UNSUPPORTED_VERSION:
            HistoryWriter(self.cluster.history_path).write_event(
                Deletion(f"{TOPIC}/{index}", "deleter", start_time, end_time, offset,
                         low_watermark if error == 0 else None))
