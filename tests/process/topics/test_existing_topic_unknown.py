"""A node with old metadata does not tell a producer that an existing topic is unknown."""

import contextlib

import pytest
from kafka.protocol.fetch import FetchRequest

from harness.commands import wait_until
from harness.faults.network import add_reverse_links, drop_packets, make_links
from harness.faults.node_client import make_batch
from harness.scenarios.restores import wait_for_cluster_status

pytestmark = pytest.mark.bug(210)

UNKNOWN_TOPIC_OR_PARTITION = 3


def create_new_topic(cluster):
    """Returns once the topic "new" exists. Unlike `topic create`, it waits for no primary."""
    def try_create():
        response = cluster.call_node(1, "topic.create", name="new", assignments=[[1, 2, 3]])
        if "error" in response:
            # A creation with an unknown outcome may have been committed.
            response = cluster.call_node(1, "topic.describe", name="new")
        return "error" not in response

    wait_until(try_create, 'the topic "new"')


def test_cut_off_node_does_not_call_new_topic_unknown(start_fault_cluster, connect_client):
    cluster = start_fault_cluster(4, 1, rack_count=3, has_private_network=True)
    error = None
    with drop_packets(cluster, add_reverse_links(make_links([4], cluster.node_ids))):
        wait_for_cluster_status(cluster, live_node_count=3)
        cluster.run_admin("topic", "create", "new", node_id=1)
        with contextlib.suppress(ConnectionError):
            error, _ = connect_client(cluster, 4).append_batch(make_batch([b"value"]), "new")
    assert error != UNKNOWN_TOPIC_OR_PARTITION


def test_node_that_was_just_cut_off_calls_no_topic_unknown(start_fault_cluster, connect_client):
    cluster = start_fault_cluster(4, 1, rack_count=3, has_private_network=True)
    error = None
    with drop_packets(cluster, add_reverse_links(make_links([4], cluster.node_ids))):
        create_new_topic(cluster)
        with contextlib.suppress(ConnectionError):
            error, _ = connect_client(cluster, 4).append_batch(make_batch([b"value"]), "new")
    assert error != UNKNOWN_TOPIC_OR_PARTITION


def test_node_that_was_just_cut_off_denies_no_topic_in_fetch(start_fault_cluster, connect_client):
    cluster = start_fault_cluster(4, 1, rack_count=3, has_private_network=True)
    client = connect_client(cluster, 4)
    with drop_packets(cluster, add_reverse_links(make_links([4], cluster.node_ids))):
        create_new_topic(cluster)
        client.send_request(FetchRequest[5](-1, 0, 1, 1 << 20, 0, [("new", [(0, 0, -1, 1 << 20)])]))
        error = client.read_fetch()[0].error
    assert error != UNKNOWN_TOPIC_OR_PARTITION
