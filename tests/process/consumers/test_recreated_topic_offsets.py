"""A node that has missed the recreation of a topic does not use the ID of its predecessor."""

import contextlib

import pytest
from kafka.protocol.types import Array, Int16, Int32, String

from harness.commands import wait_until
from harness.faults.network import add_reverse_links, drop_packets, make_links
from harness.faults.node_client import define_request
from harness.faults.node_faults import kill_nodes

pytestmark = pytest.mark.bug(103)

OffsetDeleteRequest = define_request(
    47, 0, {"group": String(), "topics": Array(("name", String()), ("partitions", Array(Int32)))},
    {"error_code": Int16})


@pytest.fixture
def cluster(start_fault_cluster, connect_client):
    """Node 1 is the control group, node 2 is every coordinator, and node 4 has no replica."""
    cluster = start_fault_cluster(4, 1, has_private_network=True)
    cluster.run_admin("cluster", "set-control-nodes", "--control-nodes=1", "--force")
    client = connect_client(cluster, 4)
    client.find_coordinator("group")
    for topic in ("events", "__consumer_offsets"):
        for partition in cluster.list_partitions(topic):
            cluster.call_node(1, "partition.move", topic=topic, partition=partition["partition"],
                              nodes=[1, 2, 3] if topic == "events" else [2, 3, 1])
    cluster.wait_until_recovered()
    wait_until(lambda: client.find_coordinator("group") == 2, "the preferred coordinator")
    return cluster


@contextlib.contextmanager
def hide_recreation_from_node_4(cluster):
    with drop_packets(cluster, add_reverse_links(make_links([4], [1]))):
        cluster.run_admin("topic", "delete", "events", node_id=1)
        wait_until(lambda: "topic_id" in cluster.call_node(
            1, "topic.create", name="events", assignments=[[1, 2, 3]]), "the new topic")
        yield


def test_lagging_node_neither_returns_nor_commits_old_offsets(cluster, connect_client):
    client = connect_client(cluster, 4)
    client.commit_offsets("group", {0: 100})
    with hide_recreation_from_node_4(cluster):
        error, offset = client.fetch_committed_offset("group")
        assert error != 0 or offset == -1
        client.send_commit("group", {0: 7})
        expected_offset = 7 if client.read_commit_error() == 0 else -1
    wait_until(lambda: client.fetch_committed_offset("group") == (0, expected_offset),
               f"{expected_offset=}")
    cluster.run_admin("topic", "undelete", "events", "--as", "old", node_id=4)
    wait_until(lambda: client.fetch_committed_offset("group", "old") == (0, 100), "the old offset")


def test_lagging_node_denies_no_new_offset_and_confirms_no_deletion(cluster, connect_client):
    client = connect_client(cluster, 4)
    with hide_recreation_from_node_4(cluster):
        connect_client(cluster, 2).commit_offsets("group", {0: 7})
        assert client.fetch_committed_offset("group") != (0, -1)
        assert client.call_api(OffsetDeleteRequest("group", [("events", [0])])).error_code != 0


def test_cut_off_member_that_becomes_coordinator_refuses_old_topic(cluster, connect_client):
    def commit_offset(topic):
        client.send_commit("group", {0: 7}, topic=topic)
        return client.read_commit_error() == 0

    cluster.call_node(4, "topic.create", name="other", assignments=[[1, 2, 3]])
    for partition in cluster.list_partitions("__consumer_offsets"):
        cluster.call_node(1, "partition.move", topic="__consumer_offsets",
                          partition=partition["partition"], nodes=[2, 3, 4])
    cluster.wait_until_recovered()
    wait_until(lambda: all(partition["leader"] == 2 for partition in
                           cluster.list_partitions("__consumer_offsets")), "the primaries")
    cluster.run_admin("node", "drain", 3)
    with hide_recreation_from_node_4(cluster), kill_nodes(cluster, [2]):
        client = connect_client(cluster, 4)
        wait_until(lambda: commit_offset("other"), "a new coordinator")
        assert not commit_offset("events")
