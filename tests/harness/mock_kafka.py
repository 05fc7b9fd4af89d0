"""A one-broker Kafka source with logs that vrlog cannot have: gaps, and arbitrary start offsets."""

import contextlib
import socketserver
import ssl
import struct
import time
import uuid
from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import Any

from kafka.protocol.admin import (ApiVersionRequest, DescribeConfigsRequest, DescribeGroupsRequest,
                                  ListGroupsRequest)
from kafka.protocol.commit import GroupCoordinatorRequest, OffsetFetchRequest
from kafka.protocol.fetch import FetchRequest
from kafka.protocol.metadata import MetadataRequest
from kafka.protocol.offset import OffsetRequest
from kafka.protocol.produce import ProduceRequest
from kafka.record.default_records import DefaultRecordBatchBuilder
from kafka.record.util import calc_crc32c

OFFSET_OUT_OF_RANGE, UNKNOWN_TOPIC, UNSUPPORTED_VERSION = 1, 3, 35
EARLIEST_TIMESTAMP = -2
CONTROL_BIT = 0x20
PRODUCER_ID = 7
TOPIC_ID_METADATA_VERSION = 12
SHARE_OFFSETS_KEY = 90


def encode_compact_string(text: str) -> bytes:
    return bytes([len(text) + 1]) + text.encode()


@dataclass
class MockLog:
    start_offset: int = 0
    # The end offset and the bytes of each batch.
    batches: list[tuple[int, bytes]] = field(default_factory=list)
    # The first offset and the end offset of each.
    aborted_transactions: list[tuple[int, int]] = field(default_factory=list)
    # That of partition 0 is the ID of the topic.
    topic_id: uuid.UUID = field(default_factory=uuid.uuid4)

    @property
    def end_offset(self) -> int:
        return max(self.batches[-1][0] if self.batches else 0, self.start_offset)

    def append_values(self, values: Sequence[bytes | None], offset_step: int = 1,
                      key: bytes | None = None, is_transactional: bool = False,
                      attributes: int = 0) -> None:
        builder = DefaultRecordBatchBuilder(2, 0, is_transactional, PRODUCER_ID, 0, 0, 1 << 30)
        for index, value in enumerate(values):
            builder.append(index * offset_step, 1000 + index, key, value, [])
        batch = builder.build()
        struct.pack_into(">q", batch, 0, self.end_offset)
        batch[22] |= attributes
        struct.pack_into(">I", batch, 17, calc_crc32c(batch[21:]))
        self.batches.append((self.end_offset + (len(values) - 1) * offset_step + 1, bytes(batch)))

    def append_transaction(self, values: list[bytes], is_committed: bool) -> None:
        if not is_committed:
            self.aborted_transactions.append((self.end_offset, self.end_offset + len(values) + 1))
        self.append_values(values, is_transactional=True)
        self.append_values([struct.pack(">hi", 0, 0)], key=struct.pack(">hh", 0, is_committed),
                           is_transactional=True, attributes=CONTROL_BIT)

    def remove_batch(self, offset: int) -> None:
        """Like compaction, for a batch that ends with offset and is not the last."""
        self.batches = [batch for batch in self.batches if batch[0] != offset + 1]


class MockKafka(socketserver.ThreadingTCPServer):
    """Every topic has the same settings."""

    allow_reuse_address = True
    daemon_threads = True

    def __init__(self, port: int) -> None:
        super().__init__(("127.0.0.1", port), RequestHandler)
        self.bootstrap = f"127.0.0.1:{port}"
        self.broker = (1, "127.0.0.1", port)
        self.topics: dict[str, list[MockLog]] = {}
        self.has_topic_ids = True
        self.tls_context: ssl.SSLContext | None = None
        # Those of the requests on librdkafka's connections.
        self.rdkafka_api_keys: set[int] = set()
        self.commit_metadata = "note"
        self.settings: dict[str, str | None] = {}
        # The keys of settings that are defaults of the broker.
        self.default_keys: set[str] = set()
        # The one topic that each share group has offsets for.
        self.share_groups: dict[str, str] = {}
        # The committed offsets by group and partition index.
        self.commits: dict[str, dict[int, int]] = {}
        self.handlers: dict[Any, Any] = {
            ApiVersionRequest[0]: self.list_api_versions,
            # librdkafka reads record batches only from a broker that could also store them.
            ProduceRequest[3]: None,
            MetadataRequest[4]: self.describe_topics,
            OffsetRequest[1]: self.list_offsets,
            FetchRequest[4]: self.fetch_batches,
            DescribeConfigsRequest[0]: self.describe_settings,
            ListGroupsRequest[0]: lambda _: (0, [(group, "consumer") for group in self.commits]
                                             + [(group, "share") for group in self.share_groups]),
            DescribeGroupsRequest[0]: lambda request: (
                [(0, group, "Empty", "consumer", "", []) for group in request.groups],),
            GroupCoordinatorRequest[0]: lambda _: (0, *self.broker),
            OffsetFetchRequest[1]: self.fetch_commits}

    def list_api_versions(self, _: Any) -> Any:
        versions = {request.API_KEY: request.API_VERSION for request in self.handlers}
        versions[SHARE_OFFSETS_KEY] = 0
        if self.has_topic_ids:
            versions[MetadataRequest[0].API_KEY] = TOPIC_ID_METADATA_VERSION
        return 0, [(key, 0, version) for key, version in versions.items()]

    def describe_topics(self, request: Any) -> Any:
        return 0, [(*self.broker, None)], None, 1, [
            (0 if name in self.topics else UNKNOWN_TOPIC, name, False,
             [(0, index, 1, [1], [1]) for index in range(len(self.topics.get(name, [])))])
            for name in (self.topics if request.topics is None else request.topics)]

    def encode_topic_ids(self, request: bytes) -> bytes:
        """Answers Metadata version 12, which kafka-python lacks, for at most one short name."""
        node_id, host, port = self.broker
        header = (struct.pack(">xiBi", 0, 2, node_id) + encode_compact_string(host)
                  + struct.pack(">ixxxi", port, node_id))
        if request[1] == 1:
            return header + b"\1\0"
        name = request[19:18 + request[18]].decode()
        logs = self.topics.get(name)
        return (header + struct.pack(">Bh", 2, 0 if logs else UNKNOWN_TOPIC)
                + encode_compact_string(name)
                + struct.pack(">16s?Bixx", logs[0].topic_id.bytes if logs else b"", False, 1, 0))

    def encode_share_offsets(self, request: bytes) -> bytes:
        """Answers DescribeShareGroupOffsets version 0 for one short group ID."""
        group = request[3:2 + request[2]].decode()
        return (struct.pack(">xiB", 0, 2) + encode_compact_string(group) + b"\2"
                + encode_compact_string(self.share_groups[group])
                + struct.pack(">16xBiqihxxxhxxx", 2, 0, 1, 0, 0, 0))

    def list_offsets(self, request: Any) -> Any:
        def find_offset(log: MockLog, timestamp: int) -> int:
            return log.start_offset if timestamp == EARLIEST_TIMESTAMP else log.end_offset

        return [(name, [(index, 0, -1, find_offset(self.topics[name][index], timestamp))
                        for index, timestamp in queries]) for name, queries in request.topics],

    def fetch_batches(self, request: Any) -> Any:
        def read_log(log: MockLog, offset: int) -> Any:
            if not log.start_offset <= offset <= (end_offset := log.end_offset):
                return OFFSET_OUT_OF_RANGE, -1, -1, [], b""
            return (0, end_offset, end_offset,
                    [(PRODUCER_ID, start) for start, end in log.aborted_transactions
                     if end > offset],
                    b"".join(batch for end, batch in log.batches if offset < end <= end_offset))

        time.sleep(0.005)
        return 0, [(name, [(index, *read_log(self.topics[name][index], offset))
                           for index, offset, _ in queries]) for name, queries in request.topics]

    def describe_settings(self, request: Any) -> Any:
        entries = [(key, value, False, key in self.default_keys, False)
                   for key, value in self.settings.items()]
        return 0, [(0, None, kind, name, entries) for kind, name, _ in request.resources]

    def fetch_commits(self, request: Any) -> Any:
        offsets = self.commits.get(request.consumer_group, {})
        return [(name, [(index, offsets.get(index, -1), self.commit_metadata, 0)
                        for index in indexes]) for name, indexes in request.topics],


class RequestHandler(socketserver.StreamRequestHandler):
    server: MockKafka

    def setup(self) -> None:
        if self.server.tls_context:
            self.request = self.server.tls_context.wrap_socket(self.request, server_side=True)
        super().setup()

    def finish(self) -> None:
        super().finish()
        self.request.close()

    def handle(self) -> None:
        # A client can close its connection without reading a response.
        with contextlib.suppress(ConnectionError, ssl.SSLError):
            self.serve_requests()

    def serve_requests(self) -> None:
        is_rdkafka = False
        while prefix := self.rfile.read(4):
            frame = self.rfile.read(int.from_bytes(prefix, "big"))
            key, version, correlation_id, client_id_size = struct.unpack_from(">hhih", frame)
            # Its first ApiVersions request has its name.
            is_rdkafka = is_rdkafka or b"librdkafka" in frame
            if is_rdkafka:
                self.server.rdkafka_api_keys.add(key)
            body = self.encode_response(key, version, frame[10 + client_id_size:])
            self.wfile.write(struct.pack(">ii", 4 + len(body), correlation_id) + body)

    def encode_response(self, key: int, version: int, request: bytes) -> bytes:
        if key == SHARE_OFFSETS_KEY:
            return self.server.encode_share_offsets(request)
        if (key, version) == (MetadataRequest[0].API_KEY, TOPIC_ID_METADATA_VERSION):
            return self.server.encode_topic_ids(request)
        request_type = next(known for known in self.server.handlers if known.API_KEY == key)
        encode_fields = request_type.RESPONSE_TYPE.SCHEMA.encode
        if version != request_type.API_VERSION:
            return bytes(encode_fields((UNSUPPORTED_VERSION, [])))
        return bytes(
            encode_fields(self.server.handlers[request_type](request_type.decode(request))))
