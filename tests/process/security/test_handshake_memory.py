"""Connections that have not authenticated stay within the node's memory budgets."""

import contextlib
import select
import socket
import ssl

import pytest

from harness.commands import wait_until
from harness.scenarios.node_usage import get_peak_memory_mib

pytestmark = pytest.mark.bug(305)

# input_buffer_size twice and output_buffer_size of the small profile, for one shard.
BUDGET_MIB = 16
# With an arena of malloc for each thread, the peak is typically this much higher. That depends
# on which threads run the handshakes, so the test uses one arena and subtracts it from the budget.
ARENA_OVERHEAD_MIB = 1
CONNECTION_COUNT = 900
# What the small profile admits, with the handshakes that replace them once they have stalled.
ANSWER_COUNT = 2 * 128


def make_client_hello(cluster):
    output = ssl.MemoryBIO()
    with contextlib.suppress(ssl.SSLWantReadError):
        cluster.tls_context.wrap_bio(ssl.MemoryBIO(), output, server_hostname="node").do_handshake()
    return output.read()


def test_incomplete_handshakes_take_bounded_memory(start_fault_cluster, connect_client,
                                                   monkeypatch):
    monkeypatch.setenv("MALLOC_ARENA_MAX", "1")
    cluster = start_fault_cluster(1, 1, 1, is_secure=True, shard_count=1,
                                  authentication_timeout="5m", incomplete_request_timeout="5m")
    client_hello = make_client_hello(cluster)
    initial_mib = get_peak_memory_mib(cluster, 1)
    poller = select.poll()
    with contextlib.ExitStack() as cleanup:
        for _ in range(CONNECTION_COUNT):
            connection = cleanup.enter_context(
                socket.create_connection(("127.0.0.1", cluster.get_kafka_port(1)), timeout=60))
            connection.sendall(client_hello)
            poller.register(connection, select.POLLIN)
        wait_until(lambda: len(poller.poll(0)) >= ANSWER_COUNT, "the ServerHello messages")
        # The constructor completes a handshake and authenticates.
        connect_client(cluster, 1)
    assert get_peak_memory_mib(cluster, 1) - initial_mib < BUDGET_MIB - ARENA_OVERHEAD_MIB
