"""A primary that has lost only its link to the control primary still serves its clients."""

import pytest
from kafka.protocol.admin import ListGroupsRequest
from kafka.protocol.metadata import MetadataRequest

from harness.commands import wait_until
from harness.faults.network import add_reverse_links, drop_packets
from harness.scenarios.appends import append_values

pytestmark = pytest.mark.bug(458)

GROUPS = {f"group-{index}" for index in range(30)}


@pytest.fixture
def cluster(start_fault_cluster, connect_client):
    """Yields a cluster in which only node 3 reaches node 2, the primary of "events"."""
    cluster = start_fault_cluster(partition_count=1, has_private_network=True,
                                  slow_node_threshold="10s", failure_timeout="2s")
    wait_until(lambda: cluster.query_admin("cluster", "status")["control_primary"] == 1,
               "the preferred control primary")
    cluster.run_admin("partition", "move", "events", 0, "--nodes", "2,3,1")
    wait_until(lambda: cluster.get_primary("events") == 2, "the preferred primary")
    client = connect_client(cluster, 1)
    for group in GROUPS:
        client.commit_offsets(group, {0: 0})
    with drop_packets(cluster, add_reverse_links([(1, 2)])):
        wait_until(lambda: cluster.call_node(1, "cluster.status").get("live_node_count") == 2,
                   "the report that node 2 is down")
        yield cluster


def test_clients_are_sent_to_node_that_reaches_primary(cluster, connect_client):
    def get_leader(client):
        return client.call_api(MetadataRequest[1](["events"])).topics[0][-1][0][2]

    def list_groups():
        responses = [client.call_api(ListGroupsRequest[0]()) for client in clients]
        return {name for response in responses for name, _ in response.groups}

    clients = [connect_client(cluster, node_id) for node_id in (1, 3)]
    wait_until(lambda: all(get_leader(client) == 3 for client in clients), "leader 3", timeout=30)
    append_values(cluster, 3, [b"value"])
    for group in GROUPS:
        connect_client(cluster, clients[0].find_coordinator(group)).commit_offsets(group, {0: 1})
    wait_until(lambda: list_groups() == GROUPS, "a complete listing")


def test_serving_partition_is_not_reported_unavailable(cluster):
    def is_reported_correctly():
        partition = cluster.list_partitions("events")[0]
        # A view change can have given the partition a primary that reports.
        return partition["health"] == "degraded" or "follow a primary" in partition["reason"]

    append_values(cluster, 3, [b"value"])
    wait_until(is_reported_correctly, "the report that the partition has a primary", timeout=30)
