"""A DeleteGroups request that took effect is not answered with GROUP_ID_NOT_FOUND."""

import threading

import pytest
from kafka.protocol.admin import DeleteGroupsRequest

from harness.commands import wait_until
from harness.scenarios.peer_proxy import proxy_peer_port

pytestmark = pytest.mark.bug(211)

GROUP = "deleted-group"
GROUP_ID_NOT_FOUND = 69


def test_lost_reply_is_not_reported_as_missing_group(start_fault_cluster, connect_client):
    def drop_reply(recording, is_reply):
        if is_reply and GROUP.encode() in recording and deletion_event.is_set():
            deletion_event.clear()
            raise ConnectionError

    deletion_event = threading.Event()
    cluster = start_fault_cluster(partition_count=1, shard_count=1, slow_node_threshold="10s")
    connect_client(cluster, 1).commit_offsets(GROUP, {0: 0})
    coordinator_id = connect_client(cluster, 1).find_coordinator(GROUP)
    with proxy_peer_port(cluster, coordinator_id, drop_reply):
        client = connect_client(cluster, coordinator_id % 3 + 1)
        wait_for_preferred_primaries(cluster)
        deletion_event.set()
        [(_, error)] = client.call_api(DeleteGroupsRequest[0]([GROUP])).results
    assert error != GROUP_ID_NOT_FOUND


def wait_for_preferred_primaries(cluster):
    wait_until(lambda: all(node["primary_count"] == node["preferred_primary_count"]
                           for node in cluster.wait_for_status(is_healthy=True)["nodes"]),
               "the preferred primaries")
