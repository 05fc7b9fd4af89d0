"""Requests that arrive after their client has abandoned them and made a later change elsewhere."""

import socket
import time

import pytest
from kafka.protocol.admin import DeleteGroupsRequest, DeleteTopicsRequest
from kafka.protocol.commit import GroupCoordinatorRequest, OffsetCommitRequest, OffsetFetchRequest

from harness.commands import wait_until
from harness.faults.history import HIGH_WATERMARK
from harness.faults.network import drop_packets, make_links
from harness.faults.node_faults import pause_nodes
from harness.faults.produce_connection import append_record
from harness.faults.record_deletions import make_deletion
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


def pause_node(cluster, node_id):
    """Requests wait in the node's client sockets."""
    return pause_nodes(cluster, [node_id])


def drop_outbound_packets(cluster, node_id):
    """Requests wait in the node's router or in its connections to peers."""
    return drop_packets(cluster, make_links([node_id], cluster.node_ids))


@pytest.mark.parametrize("delay_requests", [pause_node, drop_outbound_packets])
def test_abandoned_requests_do_not_undo_later_commit(start_fault_cluster, delay_requests):
    cluster = start_fault_cluster(partition_count=1,
                                  has_private_network=delay_requests is drop_outbound_packets)
    call_node(cluster, 1, GroupCoordinatorRequest[0](GROUP))
    call_with_retry(cluster, 1, make_commit(1))
    for node_id in cluster.node_ids:
        with delay_requests(cluster, node_id):
            for request in (make_commit(8), DeleteGroupsRequest[0]([GROUP])):
                with connect_to_node(cluster, node_id) as connection:
                    write_request(connection, request)
            call_with_retry(cluster, node_id % 3 + 1, make_commit(100 + node_id))
        expect_constant_value(lambda: fetch_offset(cluster, node_id), 100 + node_id)
        cluster.wait_until_recovered()


@pytest.mark.parametrize("delay_requests", [pause_node, drop_outbound_packets])
def test_abandoned_deletion_spares_recreated_topic(start_fault_cluster, delay_requests):
    def get_topic_id():
        return cluster.query_admin("topic", "describe", "events", node_id=1)["topic_id"]

    # Node 4 is outside the control group.
    cluster = start_fault_cluster(4, 1, has_private_network=delay_requests is drop_outbound_packets)
    request = DeleteTopicsRequest[0](["events"], 30_000)
    with delay_requests(cluster, 4):
        with connect_to_node(cluster, 4) as connection:
            write_request(connection, request)
            # A running node forwards the request before the connection closes.
            time.sleep(0.1)
        cluster.call_node(1, "topic.delete", name="events")
        topic_id = cluster.call_node(1, "topic.create", name="events")["topic_id"]
    expect_constant_value(get_topic_id, topic_id)


@pytest.mark.parametrize("delay_requests", [pause_node, drop_outbound_packets])
def test_abandoned_deletion_spares_later_records(start_fault_cluster, delay_requests):
    cluster = start_fault_cluster(partition_count=1,
                                  has_private_network=delay_requests is drop_outbound_packets)
    request = make_deletion("events", 0, HIGH_WATERMARK)
    for node_id in cluster.node_ids:
        with delay_requests(cluster, node_id):
            with connect_to_node(cluster, node_id) as connection:
                write_request(connection, request)
                # A running node forwards the request before the connection closes.
                time.sleep(0.1)
            call_with_retry(cluster, node_id % 3 + 1, request)
            wait_until(lambda: append_record(cluster, node_id % 3 + 1) == 0, "an append")
        cluster.wait_until_recovered()
        expect_constant_value(lambda: set(cluster.consume_lines("events")), {"value"})
