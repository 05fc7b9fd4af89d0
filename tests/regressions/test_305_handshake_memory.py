"""Connections that have not authenticated stay within the node's memory budgets."""

import contextlib
import socket
import ssl

import pytest

from harness.symptoms import check_symptom
from regressions.node_usage import get_peak_memory_mib

# input_buffer_size twice and output_buffer_size of the small profile, for one shard.
BUDGET_MIB = 16


def make_client_hello(cluster):
    output = ssl.MemoryBIO()
    with contextlib.suppress(ssl.SSLWantReadError):
        cluster.tls_context.wrap_bio(ssl.MemoryBIO(), output, server_hostname="node").do_handshake()
    return output.read()


@pytest.mark.known_bug(305)
def test_incomplete_handshakes_take_bounded_memory(start_fault_cluster):
    cluster = start_fault_cluster(1, 1, 1, is_secure=True, shard_count=1,
                                  authentication_timeout="5m", incomplete_request_timeout="5m")
    client_hello = make_client_hello(cluster)
    initial_mib = get_peak_memory_mib(cluster, 1)
    with contextlib.ExitStack() as cleanup, contextlib.suppress(ConnectionError, TimeoutError):
        for _ in range(900):
            connection = cleanup.enter_context(
                socket.create_connection(("127.0.0.1", cluster.get_kafka_port(1)), timeout=20))
            connection.sendall(client_hello)
            connection.recv(1)
    growth_mib = get_peak_memory_mib(cluster, 1) - initial_mib
    with check_symptom():
        assert growth_mib < BUDGET_MIB
