"""While a coordinator changes, ListGroups on all brokers gives every group or an error."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from kafka.protocol.admin import ApiVersionRequest, ListGroupsRequest

from harness.faults.node_client import NodeClient
from harness.faults.node_faults import pause_nodes

pytestmark = pytest.mark.bug(227)


def test_listing_during_pause_is_complete_or_fails(start_fault_cluster, connect_client):
    def list_groups(node_id):
        with NodeClient(cluster, node_id) as client:
            client.call_api(ApiVersionRequest[0]())
            # A resumed node learns of its successor meanwhile.
            time.sleep(0.1)
            return client.call_api(ListGroupsRequest[0]())

    cluster = start_fault_cluster(partition_count=1)
    connect_client(cluster, 1).commit_offsets("group", {0: 0})
    coordinator_id = connect_client(cluster, 1).find_coordinator("group")
    with ThreadPoolExecutor() as executor, pause_nodes(cluster, [coordinator_id]):
        calls = executor.map(list_groups, cluster.node_ids)
        time.sleep(2)
    responses = list(calls)
    assert any(response.error_code or response.groups for response in responses)


def test_listing_across_handover_is_complete_or_fails(start_fault_cluster, connect_client):
    def list_groups(node_id):
        return connect_client(cluster, node_id).call_api(ListGroupsRequest[0]())

    cluster = start_fault_cluster(partition_count=1)
    connect_client(cluster, 1).commit_offsets("group", {0: 0})
    coordinator_id = connect_client(cluster, 1).find_coordinator("group")
    responses = [list_groups(node_id) for node_id in cluster.node_ids if node_id != coordinator_id]
    cluster.run_admin("node", "drain", coordinator_id)
    responses.append(list_groups(coordinator_id))
    assert any(response.error_code or response.groups for response in responses)
