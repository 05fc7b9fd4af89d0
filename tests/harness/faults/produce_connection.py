"""Kafka requests to one chosen node, with no retry."""

import functools
import socket
import ssl
import uuid
from typing import Any, Self

from kafka.protocol.admin import SaslAuthenticateRequest, SaslHandShakeRequest
from kafka.protocol.parser import KafkaProtocol
from kafka.protocol.produce import ProduceRequest
from kafka.record.default_records import DefaultRecordBatchBuilder

from harness.cluster import Cluster
from harness.faults.security import PASSWORD, USER_NAME

POLICY_VIOLATION = 44
KAFKA_STORAGE_ERROR = 56
TIMESTAMP = 1


def encode_records(records: list[tuple[bytes | None, bytes]], producer_id: int, sequence: int,
                   timestamp: int) -> bytes:
    """Returns one batch. Each of records is a key and a value."""
    builder = DefaultRecordBatchBuilder(
        magic=2, compression_type=0, is_transactional=False, producer_id=producer_id,
        producer_epoch=min(producer_id, 0), base_sequence=sequence, batch_size=1 << 30)
    for index, (key, value) in enumerate(records):
        builder.append(index, timestamp, key, value, [])
    return bytes(builder.build())


# kafka-python computes the CRC in Python, which is slow for a large value.
@functools.lru_cache(1)
def encode_batch(key: bytes, value: bytes, producer_id: int, sequence: int) -> bytes:
    return encode_records([(key, value)], producer_id, sequence, TIMESTAMP)


class KafkaConnection:
    def __init__(self, address: str, timeout: float,
                 tls_context: ssl.SSLContext | None = None,
                 user_name: str | None = USER_NAME, client_id: str | None = None) -> None:
        """With a tls_context and a user_name, it also authenticates by SASL PLAIN.

        Without a client_id, the connection is a client of its own.
        """
        host, port = address.rsplit(":", 1)
        self.socket = socket.create_connection((host, int(port)), timeout)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if tls_context:
            self.socket = tls_context.wrap_socket(self.socket, server_hostname=host)
        self.reader = self.socket.makefile("rb")
        self.protocol = KafkaProtocol(client_id or uuid.uuid4().hex)
        if tls_context and user_name:
            self.authenticate_user(user_name)

    def authenticate_user(self, user_name: str) -> None:
        """A node may close the connection, but must never refuse the right password."""
        for request in (SaslHandShakeRequest[1]("PLAIN"),
                        SaslAuthenticateRequest[0](f"\0{user_name}\0{PASSWORD}".encode())):
            self.send_request(request)
            response = self.read_response()
            assert response.error_code == 0, f"socket={self.socket} {response=}"

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.reader.close()
        self.socket.close()

    def send_request(self, request: Any) -> None:
        self.protocol.send_request(request)
        self.socket.sendall(self.protocol.send_bytes())

    def read_response(self) -> Any:
        size_field = self.reader.read(4)
        content = size_field + self.reader.read(int.from_bytes(size_field))
        if responses := self.protocol.receive_bytes(content):
            return responses[0][1]
        raise ConnectionResetError("the node closed the connection")

    def read_result(self) -> tuple[int, int]:
        """Returns the error code and the offset of the next Produce response."""
        _, error, offset, *_ = self.read_response().topics[0][1][0]
        return error, offset


class ProduceConnection(KafkaConnection):
    """Appends to partition events/0."""

    def __init__(self, cluster: Cluster, node_id: int) -> None:
        super().__init__(cluster.get_kafka_address(node_id), 120)

    def send_record(self, key: bytes, value: bytes, producer_id: int = -1,
                    sequence: int = -1) -> None:
        batch = encode_batch(key, value, producer_id, sequence)
        self.send_request(ProduceRequest[7](None, -1, 30_000, [("events", [(0, batch)])]))


def append_record(cluster: Cluster, node_id: int, value: bytes = b"value") -> int:
    """Returns the error code."""
    with ProduceConnection(cluster, node_id) as connection:
        connection.send_record(b"", value)
        return connection.read_result()[0]
