"""A node that has just resumed changes nothing for a user who was deleted meanwhile."""

import contextlib
import time

import pytest
from kafka.protocol.admin import DeleteTopicsRequest

from harness.faults.node_faults import pause_nodes
from harness.faults.security import USER_NAME
from harness.scenarios.restores import wait_for_cluster_status

pytestmark = pytest.mark.bug(312)


def test_deleted_user_cannot_delete_topic(start_fault_cluster, connect_client):
    cluster = start_fault_cluster(4, 1, rack_count=3, is_secure=True)
    cluster.call_node(4, "cluster.sync_metadata")
    client = connect_client(cluster, 4)
    with pause_nodes(cluster, [4]):
        wait_for_cluster_status(cluster, live_node_count=3)
        time.sleep(1)
        cluster.run_admin("user", "delete", USER_NAME, node_id=1)
        client.send_request(DeleteTopicsRequest[0](["events"], 10_000))
    with contextlib.suppress(OSError):
        client.read_response()
    names = [topic["name"] for topic in cluster.query_admin("topic", "list")["topics"]]
    assert names == ["events"]
