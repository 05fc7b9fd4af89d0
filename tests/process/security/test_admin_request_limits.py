"""Bugs 308, 309 and 314: no HTTP request ends a node, fills its memory or blocks its admin port."""

import contextlib
import socket
import time

import pytest

from harness.admin_http import send_request

pytestmark = pytest.mark.bug(308)

CHUNKED_HEADER = (b"GET /health/live HTTP/1.1\r\nHost: 127.0.0.1\r\n"
                  b"Transfer-Encoding: chunked\r\n\r\n")
JSON_HEADERS = {"Content-Type": "application/json"}


@pytest.fixture
def address(start_cluster):
    return start_cluster(1).get_admin_address(1)


def open_connection(address):
    host, port = address.split(":")
    return socket.create_connection((host, int(port)), timeout=60)


@pytest.mark.parametrize("value", [b"a" * 70_000, b"a\r\n " * 5000 + b"a"], ids=["long", "folded"])
def test_node_survives_large_trailer(address, value):
    # The node closes the connection with unread input, which can reset it before the response.
    with open_connection(address) as connection, contextlib.suppress(ConnectionError):
        connection.sendall(CHUNKED_HEADER + b"0\r\nName: " + value + b"\r\n\r\n")
        assert b" 200 " not in connection.recv(100)
    assert send_request(address, "GET", "/health/live")[0] == 200


def test_endless_chunk_extension_is_refused(address):
    with open_connection(address) as connection, pytest.raises(ConnectionError):
        connection.sendall(CHUNKED_HEADER + b"1;name=" + b"a" * (64 << 20))
    assert send_request(address, "GET", "/health/live")[0] == 200


def test_chunked_body_is_accepted(address):
    chunks = iter([b'{"max_groups":', b" " * 500_000, b"0}"])
    assert send_request(address, "POST", "/v1/cluster.status", headers=JSON_HEADERS,
                        body=chunks)[0] == 200


@pytest.mark.parametrize("value", ["[" + "{}," * 340_000 + "{}]", "[" * 500_000 + "]" * 500_000],
                         ids=["wide", "deep"])
def test_largest_json_body_is_answered_within_request_timeout(address, value):
    start_time = time.monotonic()
    assert send_request(address, "POST", "/v1/cluster.status", headers=JSON_HEADERS,
                        body=f'{{"max_groups":{value}}}')[0] == 400
    assert time.monotonic() - start_time < 10
