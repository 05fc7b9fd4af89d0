"""Gives a cluster the state of many producers and groups, without a client for each."""

import os
import socket
import struct
import threading
import time
from abc import ABC, abstractmethod
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager

from kafka.record.default_records import DefaultRecordBatchBuilder

from suite.cluster import TOPIC, VrlogCluster
from suite.connections import open_connection, read_response
from suite.metadata_clients import encode_request
from suite.processes import BenchmarkError

STATE_TOPIC = "state"
SEEDING_CONNECTIONS_PER_NODE = 200
RETRY_TIMEOUT_S = 60


def encode_string(text: str) -> bytes:
    return struct.pack(">h", len(text)) + text.encode()


class StateTraffic(ABC):
    """Sends one request for each of client_count clients in turn. Nodes forward the requests."""

    def __init__(self, cluster: VrlogCluster, client_count: int) -> None:
        self.cluster = cluster
        self.client_count = client_count
        self.request_count = 0

    @abstractmethod
    def make_request(self, round_index: int, client_index: int) -> bytes:
        """Returns a frame that may be sent repeatedly."""

    @abstractmethod
    def has_error(self, response: bytes) -> bool:
        """response includes the correlation ID."""

    @contextmanager
    def open_connections(self, count_per_node: int = 1) -> Iterator[list[socket.socket]]:
        with ExitStack() as cleanup:
            yield [cleanup.enter_context(open_connection(self.cluster.get_client_port(node_id)))
                   for node_id in self.cluster.node_ids for _ in range(count_per_node)]

    def send_requests(self, connections: list[socket.socket]) -> None:
        """Sends one more request on each connection, and returns when all have succeeded."""
        calls = [(connection, self.make_request(*divmod(index, self.client_count)))
                 for index, connection in enumerate(connections, self.request_count)]
        self.request_count += len(calls)
        deadline = time.monotonic() + RETRY_TIMEOUT_S
        while time.monotonic() < deadline:
            for connection, request in calls:
                connection.sendall(request)
            if not (calls := [call for call in calls if self.has_error(read_response(call[0]))]):
                return
            time.sleep(0.1)
        raise BenchmarkError(f"{len(calls)} requests failed for {RETRY_TIMEOUT_S} s")

    def run_rounds(self, round_count: int) -> None:
        with self.open_connections(SEEDING_CONNECTIONS_PER_NODE) as connections:
            while self.request_count < round_count * self.client_count:
                self.send_requests(connections[:self.client_count])

    @contextmanager
    def run_in_background(self, requests_per_second: float) -> Iterator[None]:
        stop = threading.Event()

        def send_until_stopped() -> None:
            with self.open_connections() as connections:
                send_time = time.monotonic()
                while not stop.wait(send_time - time.monotonic()):
                    self.send_requests([connections[self.request_count % len(connections)]])
                    send_time += 1 / requests_per_second

        with ThreadPoolExecutor(1) as executor:
            sender = executor.submit(send_until_stopped)
            try:
                yield
            finally:
                stop.set()
            sender.result()


class ProducerTraffic(StateTraffic):
    """A request appends one record of an idempotent producer to every partition of STATE_TOPIC."""

    def __init__(self, cluster: VrlogCluster, client_count: int, partition_count: int) -> None:
        super().__init__(cluster, client_count)
        cluster.create_topic(STATE_TOPIC, partition_count)
        self.value_size = 0
        self.topic = struct.pack(">i", 1) + encode_string(STATE_TOPIC) + struct.pack(
            ">i", partition_count)
        self.indexes = [struct.pack(">i", index) for index in range(partition_count)]

    def make_request(self, round_index: int, client_index: int) -> bytes:
        builder = DefaultRecordBatchBuilder(
            magic=2, compression_type=0, is_transactional=False, producer_id=client_index,
            producer_epoch=0, base_sequence=round_index, batch_size=1 << 20)
        builder.append(0, timestamp=None, key=None, value=os.urandom(self.value_size), headers=[])
        batch = builder.build()
        records = struct.pack(">i", len(batch)) + batch
        return encode_request(0, 3, struct.pack(">hhi", -1, -1, 30_000) + self.topic
                              + records.join(self.indexes) + records)

    def has_error(self, response: bytes) -> bool:
        partitions = struct.iter_unpack(">ihqq", response[4 + len(self.topic):-4])
        return any(error for _, error, _, _ in partitions)


class GroupTraffic(StateTraffic):
    """A request commits one group's offsets of PARTITION_COUNT partitions of TOPIC."""

    PARTITION_COUNT = 8

    def make_request(self, round_index: int, client_index: int) -> bytes:
        offsets = b"".join(struct.pack(">iqh", index, round_index, 0)
                           for index in range(self.PARTITION_COUNT))
        group_id = encode_string(f"consumer-group-{client_index}")
        return encode_request(
            8, 2, group_id + struct.pack(">ihqi", -1, 0, -1, 1)
            + encode_string(TOPIC) + struct.pack(">i", self.PARTITION_COUNT) + offsets)

    def has_error(self, response: bytes) -> bool:
        return response[-2:] != bytes(2)
