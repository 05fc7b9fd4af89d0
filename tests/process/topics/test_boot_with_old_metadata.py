"""A node that boots without a control quorum omits no offset (242) and no partition (243)."""

import pytest
from kafka.protocol.commit import OffsetFetchRequest
from kafka.protocol.metadata import MetadataRequest

from harness.commands import wait_until

pytestmark = pytest.mark.bug(242)

LEADER_NOT_AVAILABLE = 5
COORDINATOR_LOAD_IN_PROGRESS = 14


def test_node_with_old_metadata_gives_retriable_errors(start_fault_cluster, connect_client):
    def describe_topic():
        [(error, _, _, partitions)] = client.call_api(MetadataRequest[1](["events"])).topics
        return error, len(partitions)

    cluster = start_fault_cluster(5, 1)
    cluster.run_admin("cluster", "set-control-nodes", "--control-nodes=1", "--force")
    connect_client(cluster, 2).find_coordinator("group")
    for partition in cluster.list_partitions("__consumer_offsets"):
        cluster.call_node(1, "partition.move", topic="__consumer_offsets",
                          partition=partition["partition"], nodes=[2, 3, 5])
    cluster.wait_until_recovered()
    cluster.call_node(4, "topic.alter", name="events", config={"segment.ms": "1d"})
    cluster.run_dev("kill", 4)
    cluster.call_node(2, "topic.alter", name="events", partitions=2)
    cluster.call_node(2, "topic.create", name="orders")
    connect_client(cluster, 2).commit_offsets("group", {0: 7}, topic="orders")
    cluster.run_dev("kill", 1)
    cluster.start_node(4)

    client = connect_client(cluster, 4)
    response = client.call_api(OffsetFetchRequest[3]("group", None))
    assert response.error_code == COORDINATOR_LOAD_IN_PROGRESS
    wait_until(lambda: describe_topic() == (LEADER_NOT_AVAILABLE, 0), "a retriable error", 10)
    cluster.start_node(1)
    wait_until(lambda: describe_topic() == (0, 2), "both partitions")


@pytest.mark.bug(243)
def test_node_without_peers_reports_no_old_partition_count(start_fault_cluster, connect_client):
    cluster = start_fault_cluster(partition_count=1)
    cluster.run_dev("stop", 3)
    cluster.call_node(1, "topic.alter", name="events", partitions=2)
    wait_until(lambda: len(cluster.list_partitions("events")) == 2, "the second partition")
    cluster.run_dev("kill", 1, 2)
    cluster.start_node(3)
    response = connect_client(cluster, 3).call_api(MetadataRequest[1](["events"]))
    cluster.start_nodes([1, 2])
    [(error, _, _, partitions)] = response.topics
    assert error != 0 or len(partitions) == 2
