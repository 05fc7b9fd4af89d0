"""Requests that arrive after their client has abandoned them and made a later change elsewhere."""

import socket
import time

from kafka.protocol.admin import DeleteGroupsRequest
from kafka.protocol.commit import GroupCoordinatorRequest, OffsetCommitRequest, OffsetFetchRequest

from harness.commands import wait_until
from harness.faults.node_faults import pause_nodes
from harness.kafka_requests import read_response, write_request

GROUP = "group"
# Longer than the first two TCP retransmissions.
OBSERVATION_SECONDS = 1.5


def connect_to_node(cluster, node_id):
    return socket.create_connection(("127.0.0.1", cluster.get_kafka_port(node_id)), timeout=60)


def call_node(cluster, node_id, request):
    with connect_to_node(cluster, node_id) as connection:
        write_request(connection, request)
        return read_response(connection, request)


def call_with_retry(cluster, node_id, request):
    """Repeats request until it succeeds, and returns the fields of its only partition."""
    def try_request():
        fields = call_node(cluster, node_id, request).topics[0][1][0]
        return fields[-1] == 0 and fields

    return wait_until(try_request, f"a response to {request}")


def make_commit(offset):
    return OffsetCommitRequest[2](GROUP, -1, "", -1, [("events", [(0, offset, "")])])


def fetch_offset(cluster, node_id):
    return call_with_retry(cluster, node_id, OffsetFetchRequest[1](GROUP, [("events", [0])]))[1]


def expect_constant_value(get_value, expected_value):
    end_time = time.monotonic() + OBSERVATION_SECONDS
    while time.monotonic() < end_time:
        time.sleep(0.05)
        assert get_value() == expected_value


def test_abandoned_requests_do_not_undo_later_commit(start_fault_cluster):
    """The requests wait in a paused node's client sockets."""
    cluster = start_fault_cluster(partition_count=1)
    call_node(cluster, 1, GroupCoordinatorRequest[0](GROUP))
    call_with_retry(cluster, 1, make_commit(1))
    for node_id in cluster.node_ids:
        with pause_nodes(cluster, [node_id]):
            for request in (make_commit(8), DeleteGroupsRequest[0]([GROUP])):
                with connect_to_node(cluster, node_id) as connection:
                    write_request(connection, request)
            call_with_retry(cluster, node_id % 3 + 1, make_commit(100 + node_id))
        expect_constant_value(lambda: fetch_offset(cluster, node_id), 100 + node_id)
        cluster.wait_until_recovered()
