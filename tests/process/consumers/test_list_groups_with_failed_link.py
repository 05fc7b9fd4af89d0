"""While a link between two nodes is down, ListGroups is complete or has an error."""

import time

import pytest
from kafka.protocol.admin import ListGroupsRequest
from kafka.protocol.metadata import MetadataRequest

from harness.commands import wait_until
from harness.faults.network import add_reverse_links, drop_packets

pytestmark = pytest.mark.bug(153)

GROUPS = {f"group-{index}" for index in range(30)}


def test_listing_is_complete_or_fails(start_fault_cluster, connect_client):
    def list_brokers(source_id, topics):
        response = clients[source_id].call_api(MetadataRequest[1](topics))
        return {node_id for node_id, *_ in response.brokers}

    def check_listing(source_id):
        """Returns whether no broker that source_id names answered with an error.

        Returns None, and checks nothing, if the list of brokers became too old.
        """
        start_time = time.monotonic()
        node_ids = list_brokers(source_id, ["events"])
        for node_id in node_ids:
            clients[node_id].send_request(ListGroupsRequest[0]())
        # A client with an old list of brokers has bug 227.
        is_current = time.monotonic() - start_time < 1
        responses = [clients[node_id].read_response() for node_id in node_ids]
        if not is_current:
            return None
        if any(response.error_code for response in responses):
            return False
        assert {name for response in responses for name, _ in response.groups} == GROUPS
        return True

    cluster = start_fault_cluster(partition_count=1, has_private_network=True,
                                  slow_node_threshold="10s", primary_return_delay="1h")
    clients = {node_id: connect_client(cluster, node_id) for node_id in cluster.node_ids}
    for group in GROUPS:
        clients[1].commit_offsets(group, {0: 0})
    primary_id = cluster.query_admin("cluster", "status")["control_primary"]
    first_id, second_id = set(cluster.node_ids) - {primary_id}
    links = add_reverse_links([(first_id, second_id)])
    # Only a consumer or a new connection gets Metadata without a silent node.
    for client in clients.values():
        client.send_fetch({0: 0})
        client.read_fetch()
    with drop_packets(cluster, links):
        wait_until(lambda: all(peer_id not in list_brokers(node_id, ["events"])
                               for node_id, peer_id in links), "the omission of the peers")
        wait_until(lambda: check_listing(first_id) is not None, f"a listing from {first_id=}")
        wait_until(lambda: check_listing(second_id) is not None, f"a listing from {second_id=}")
        assert list_brokers(first_id, []) == set(cluster.node_ids)
        wait_until(lambda: check_listing(first_id), "a listing without an error")
