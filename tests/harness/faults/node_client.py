"""The common Kafka requests on one connection to one node.

call_api takes any of kafka-python's request classes. A send_* method and its read_* method let a
test act while the request is in flight.
"""

import struct
import time
from collections.abc import Iterator, Mapping, Sequence
from typing import Any, NamedTuple

from kafka.protocol.api import Request, Response
from kafka.protocol.commit import GroupCoordinatorRequest, OffsetCommitRequest, OffsetFetchRequest
from kafka.protocol.fetch import FetchRequest
from kafka.protocol.group import JoinGroupRequest
from kafka.protocol.produce import ProduceRequest
from kafka.protocol.types import Int16, Int32, Int64, Schema, String
from kafka.record.memory_records import MemoryRecords

from harness.cluster import Cluster
from harness.commands import wait_until
from harness.faults.produce_connection import KafkaConnection, encode_records
from harness.faults.security import USER_NAME, get_tls_context

Fields = Mapping[str, Any]


def define_request(api_key: int, version: int, request_fields: Fields,
                   response_fields: Fields) -> Any:
    """Returns a request class that kafka-python lacks. response_fields may be a prefix."""
    def define_class(base: type, fields: Fields, **attributes: object) -> type:
        return type(f"Api{api_key}{base.__name__}", (base,), {
            "API_KEY": api_key, "API_VERSION": version, "SCHEMA": Schema(*fields.items()),
            **attributes})

    return define_class(Request, request_fields,
                        RESPONSE_TYPE=define_class(Response, response_fields))


InitProducerIdRequest = define_request(
    22, 0, {"transactional_id": String(), "timeout_ms": Int32},
    {"throttle_time_ms": Int32, "error_code": Int16, "producer_id": Int64})


class FetchResult(NamedTuple):
    error: int
    start_offset: int
    high_watermark: int
    values: list[bytes]


def make_batch(values: Sequence[bytes], producer_id: int = -1, sequence: int = -1) -> bytes:
    return encode_records([(None, value) for value in values], producer_id, sequence,
                          time.time_ns() // 1_000_000)


def decode_values(content: bytes | None) -> list[bytes]:
    batches: Iterator[Any] = iter(MemoryRecords(content or b"").next_batch, None)
    return [record.value for batch in batches for record in batch]


def make_join(group: str, member_id: str = "", rebalance_timeout_ms: int = 60_000) -> Any:
    """The member subscribes to the topic "events", and has a session timeout of 60 s."""
    subscription = struct.pack(">hih6si", 0, 1, 6, b"events", 0)
    return JoinGroupRequest[2](group, 60_000, rebalance_timeout_ms, member_id, "consumer",
                               [("range", subscription)])


class NodeClient(KafkaConnection):
    def __init__(self, cluster: Cluster, node_id: int, user_name: str | None = USER_NAME,
                 timeout: float = 120, client_id: str | None = None) -> None:
        """In a secure cluster, it authenticates as user_name with security.PASSWORD."""
        super().__init__(cluster.get_kafka_address(node_id), timeout,
                         get_tls_context(cluster.tls_directory), user_name, client_id)

    def call_api(self, request: Any) -> Any:
        self.send_request(request)
        return self.read_response()

    def allocate_producer_id(self) -> int:
        """Retries until the node has one."""
        def request_id() -> Any:
            response = self.call_api(InitProducerIdRequest(None, 30_000))
            return response.error_code == 0 and response

        return int(wait_until(request_id, "a producer ID").producer_id)

    def send_batch(self, batch: bytes, topic: str = "events", partition: int = 0) -> None:
        self.send_request(ProduceRequest[7](None, -1, 30_000, [(topic, [(partition, batch)])]))

    def append_batch(self, batch: bytes, topic: str = "events",
                     partition: int = 0) -> tuple[int, int]:
        """Returns the error code and the offset, as read_result does after send_batch."""
        self.send_batch(batch, topic, partition)
        return self.read_result()

    def send_fetch(self, offsets: Mapping[int, int], topic: str = "events") -> None:
        """offsets maps partitions to offsets. The request does not wait for records."""
        self.send_request(FetchRequest[5](-1, 0, 0, 1 << 24, 0, [
            (topic, [(index, offset, -1, 1 << 24) for index, offset in offsets.items()])]))

    def read_fetch(self) -> dict[int, FetchResult]:
        return {index: FetchResult(error, start_offset, high_watermark, decode_values(content))
                for _, partitions in self.read_response().topics
                for index, error, high_watermark, _, start_offset, _, content in partitions}

    def find_coordinator(self, group: str) -> int:
        """Retries until the group has one. The first call creates __consumer_offsets."""
        def request_coordinator() -> int:
            response = self.call_api(GroupCoordinatorRequest[0](group))
            return int(response.error_code == 0 and response.coordinator_id)

        return wait_until(request_coordinator, f"a coordinator of {group=}")

    def send_commit(self, group: str, offsets: Mapping[int, int], topic: str = "events",
                    generation: int = -1, member_id: str = "", metadata: str = "") -> None:
        self.send_request(OffsetCommitRequest[2](group, generation, member_id, -1, [
            (topic, [(index, offset, metadata) for index, offset in offsets.items()])]))

    def read_commit_error(self) -> int:
        return next((error for _, error in self.read_response().topics[0][1] if error), 0)

    def commit_offsets(self, group: str, offsets: Mapping[int, int], **options: Any) -> None:
        """Takes the arguments of send_commit, and retries until the commit is acknowledged."""
        def try_commit() -> bool:
            self.send_commit(group, offsets, **options)
            return self.read_commit_error() == 0

        self.find_coordinator(group)
        wait_until(try_commit, f"a commit of {group=}")

    def send_offset_fetch(self, group: str, topic: str = "events", partition: int = 0) -> None:
        self.send_request(OffsetFetchRequest[1](group, [(topic, [partition])]))

    def read_committed_offset(self) -> tuple[int, int]:
        """Returns the error code and the offset, which is -1 if there is none."""
        _, offset, _, error = self.read_response().topics[0][1][0]
        return error, offset

    def fetch_committed_offset(self, group: str, topic: str = "events",
                               partition: int = 0) -> tuple[int, int]:
        self.send_offset_fetch(group, topic, partition)
        return self.read_committed_offset()
