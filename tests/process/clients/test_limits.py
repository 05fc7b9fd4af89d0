"""The stated limits of the Kafka port, on a node whose address space is capped."""

import contextlib
import gzip
import os
import random
import re
import resource
import select
import signal
import socket
import struct
import time
from pathlib import Path

import pytest
from kafka.protocol.offset import OffsetRequest
from kafka.protocol.produce import ProduceRequest
from kafka.record.default_records import DefaultRecordBatchBuilder
from kafka.record.util import calc_crc32c

from harness.admin_http import read_metrics
from harness.commands import wait_until
from harness.kafka_requests import read_response, write_request

MEBIBYTE = 1 << 20
# Each test offers the node several times this much data.
MEMORY_HEADROOM = 256 * MEBIBYTE
MESSAGE_TOO_LARGE = 10
INVALID_REQUEST = 42


@pytest.fixture
def start_capped_node(start_cluster, monkeypatch):
    def start(**settings):
        # Each further malloc arena would reserve 64 MiB of address space.
        monkeypatch.setenv("MALLOC_ARENA_MAX", "1")
        cluster = start_cluster(1, profile="default", shard_count=1, **settings)
        cluster.create_topic("events", replica_count=1)
        status = Path(f"/proc/{cluster.get_pid(1)}/status").read_text()
        limit = 1024 * int(re.search(r"VmSize:\s+(\d+)", status)[1]) + MEMORY_HEADROOM
        resource.prlimit(cluster.get_pid(1), resource.RLIMIT_AS, (limit, limit))
        return cluster
    return start


@contextlib.contextmanager
def open_connections(cluster, count):
    address = ("127.0.0.1", cluster.get_kafka_port(1))
    with contextlib.ExitStack() as stack:
        yield [stack.enter_context(socket.create_connection(address, 60)) for _ in range(count)]


def expect_close(connection):
    with contextlib.suppress(ConnectionResetError):
        assert connection.recv(1) == b""


def expect_service(cluster):
    cluster.produce_lines("events", ["a"])
    assert cluster.consume_lines("events") == ["a"]


def test_oversized_request_closes_its_connection(start_capped_node):
    cluster = start_capped_node(incomplete_request_timeout="1h")
    with open_connections(cluster, 3) as connections:
        for connection, size in zip(connections, (32 * MEBIBYTE + 1, 2**31 - 1, 2**32 - 1)):
            connection.sendall(struct.pack(">Ihhih", size, 0, 7, 1, -1))
            expect_close(connection)
    expect_service(cluster)


def test_incomplete_requests_take_bounded_memory(start_capped_node):
    cluster = start_capped_node()
    chunk = bytes(MEBIBYTE)
    with open_connections(cluster, 40) as connections:
        unsent_sizes = dict.fromkeys(connections, 30 * MEBIBYTE)
        for connection in connections:
            connection.sendall(struct.pack(">Ihhih", 31 * MEBIBYTE, 0, 7, 1, -1))
        while writable := select.select([], list(unsent_sizes), [], 1)[1]:
            for connection in writable:
                unsent_size = unsent_sizes.pop(connection)
                with contextlib.suppress(ConnectionError):
                    if unsent_size := unsent_size - connection.send(chunk[:unsent_size]):
                        unsent_sizes[connection] = unsent_size
        # input_buffer_size, two requests that may complete beyond it, and a read a connection.
        buffer_limit = (64 + 2 * 32) * MEBIBYTE + len(connections) * MEBIBYTE // 4
        assert read_metrics(cluster.admin)["vrlog_client_buffer_bytes"] <= buffer_limit
        expect_service(cluster)


def test_batch_that_decompresses_beyond_the_limit_is_refused(start_capped_node):
    cluster = start_capped_node()
    records = gzip.compress(bytes(64 * MEBIBYTE)) * 12
    checked = struct.pack(">hiqqqhii", 1, 0, 0, 0, -1, -1, -1, 1) + records
    batch = struct.pack(">qiibI", 0, len(checked) + 9, 0, 2, calc_crc32c(checked)) + checked
    request = ProduceRequest[7](None, -1, 30_000, [("events", [(0, batch)])])
    with open_connections(cluster, 8) as connections:
        for connection in connections:
            write_request(connection, request)
        for connection in connections:
            [(_, [(_, error_code, *_)])] = read_response(connection, request).topics
            assert error_code == MESSAGE_TOO_LARGE
    expect_service(cluster)


def build_gzip_batch(value):
    builder = DefaultRecordBatchBuilder(2, 1, False, -1, -1, -1, 32 * MEBIBYTE)
    builder.append(0, 1000, None, value, [])
    return bytes(builder.build())


def test_decompression_blocks_no_other_client(start_capped_node):
    cluster = start_capped_node()
    large_batch = build_gzip_batch(bytes(31 * MEBIBYTE))
    with open_connections(cluster, 2) as (busy_connection, connection):
        write_request(busy_connection,
                      ProduceRequest[7](None, -1, 30_000, [("events", [(0, large_batch)] * 900)]))
        wait_until(lambda: read_metrics(cluster.admin)["vrlog_client_buffer_bytes"]
                   >= 900 * len(large_batch), "the request to be read")
        for expected_offset, batch in enumerate((large_batch, build_gzip_batch(bytes(100)))):
            request = ProduceRequest[7](None, -1, 30_000, [("events", [(0, batch)])])
            write_request(connection, request)
            [(_, [(_, error_code, offset, *_)])] = read_response(connection, request).topics
            assert (error_code, offset) == (0, expected_offset)
        for expected_results in ([(0, 0, 1000, 0)], [(0, INVALID_REQUEST, -1, -1)] * 2):
            request = OffsetRequest[1](-1, [("events", [(0, 1000)] * len(expected_results))])
            write_request(connection, request)
            assert read_response(connection, request).topics == [("events", expected_results)]


def test_connections_beyond_the_limit_are_closed(start_capped_node):
    cluster = start_capped_node(max_connection_count=50)
    with open_connections(cluster, 500) as connections:
        # Which connections stay depends on the order in which the node's threads adopt them.
        def list_closed():
            return select.select(connections, [], [], 0)[0]

        wait_until(lambda: len(list_closed()) >= 450, "450 closed connections")
        for connection in list_closed():
            expect_close(connection)
        assert len(list_closed()) == 450
        assert read_metrics(cluster.admin)["vrlog_client_connections"] == 50
    expect_service(cluster)


def test_unauthenticated_connections_are_closed(start_capped_node):
    cluster = start_capped_node(kafka_security_protocol="SASL_PLAINTEXT",
                                authentication_timeout="1s")
    start_time = time.monotonic()
    with open_connections(cluster, 500) as connections:
        for connection in connections:
            expect_close(connection)
            assert time.monotonic() - start_time >= 0.9
    wait_until(lambda: read_metrics(cluster.admin)["vrlog_client_connections"] == 0, "the metric")


def test_batch_above_the_wal_limit_is_refused_on_shards_and_frontends(start_cluster):
    cluster = start_cluster(1, wal_size="1MiB", shard_count=1, frontend_count=1)
    cluster.create_topic("events", replica_count=1)
    batch = build_gzip_batch(random.Random(1).randbytes(MEBIBYTE // 4))
    request = ProduceRequest[7](None, -1, 30_000, [("events", [(0, batch)])])

    def expect_refusals(connections):
        for connection in connections:
            write_request(connection, request)
            [(_, [(_, error_code, *_)])] = read_response(connection, request).topics
            assert error_code == MESSAGE_TOO_LARGE

    # The frontend takes part of a burst of connections, and later returns it to the idle shard.
    os.kill(cluster.get_pid(1), signal.SIGSTOP)
    with open_connections(cluster, 200) as connections:
        os.kill(cluster.get_pid(1), signal.SIGCONT)
        expect_refusals(connections)
        wait_until(lambda: read_metrics(cluster.admin)["vrlog_client_moved_connections_total"] > 0,
                   "connections to leave the frontend")
        expect_refusals(connections)
    expect_service(cluster)
