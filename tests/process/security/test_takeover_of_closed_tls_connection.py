"""A takeover keeps the held requests of a client that has closed only if they have acks=0."""

import contextlib
import ssl

import pytest
from kafka.protocol.produce import ProduceRequest

from harness.commands import VRLOG, wait_until
from harness.faults.node_client import make_batch
from harness.faults.node_faults import pause_nodes
from harness.faults.security import USER_NAME
from harness.upgrade import upgrade_node

pytestmark = pytest.mark.bug(137)

RECORD_COUNT = 12


def send_close_notify(client):
    client.socket.setblocking(False)
    with contextlib.suppress(ssl.SSLWantReadError):
        client.socket.unwrap()


def test_takeover_stores_throttled_requests_of_a_closed_client(start_fault_cluster, connect_client):
    def get_end_offset():
        return cluster.list_replicas(1, "events")[0]["end_offset"]

    cluster = start_fault_cluster(partition_count=1, is_secure=True)
    cluster.call_node(3, "quota.set", user=USER_NAME, limits={"producer_byte_rate": 1500})
    client = connect_client(cluster, 3)
    request = ProduceRequest[7](None, 0, 30_000, [("events", [(0, make_batch([bytes(1000)]))])])
    for _ in range(RECORD_COUNT):
        client.protocol.send_request(request)
    # The node then reads the requests and close_notify together.
    with pause_nodes(cluster, [3]):
        client.socket.sendall(client.protocol.send_bytes())
        send_close_notify(client)
    wait_until(get_end_offset, "the first record")
    upgrade_node(cluster, 3, VRLOG)
    wait_until(lambda: get_end_offset() == RECORD_COUNT, "all records", 30)


def test_takeover_drops_throttled_request_that_its_client_has_abandoned(start_fault_cluster,
                                                                        connect_client):
    cluster = start_fault_cluster(partition_count=1, is_secure=True)
    cluster.call_node(3, "quota.set", user=USER_NAME, limits={"producer_byte_rate": 1500})
    with connect_client(cluster, 3) as client, pause_nodes(cluster, [3]):
        client.protocol.send_request(
            ProduceRequest[7](None, 0, 30_000, [("events", [(0, make_batch([bytes(20_000)]))])]))
        client.send_batch(make_batch([b"abandoned"]))
        send_close_notify(client)
    wait_until(lambda: cluster.list_replicas(1, "events")[0]["end_offset"], "the first record")
    upgrade_node(cluster, 3, VRLOG)
    assert connect_client(cluster, 3).append_batch(make_batch([b"later"])) == (0, 1)
