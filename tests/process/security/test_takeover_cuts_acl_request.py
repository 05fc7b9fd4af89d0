"""A CreateAcls request that is in progress during `node upgrade` gets a response."""

import contextlib

import pytest
from kafka.protocol.admin import CreateAclsRequest

from harness.commands import VRLOG, wait_until
from harness.upgrade import upgrade_node

pytestmark = pytest.mark.bug(515)

TOPIC, LITERAL, ALL_OPERATIONS, ALLOW = 2, 3, 2, 3


def test_long_create_acls_is_answered(start_fault_cluster, connect_client):
    cluster = start_fault_cluster(partition_count=1)
    client = connect_client(cluster, 3)
    client.send_request(CreateAclsRequest[1]([
        (TOPIC, "events", LITERAL, f"User:user-{index}", "*", ALL_OPERATIONS, ALLOW)
        for index in range(1000)]))
    wait_until(lambda: cluster.call_node(1, "user.list").get("users"), "the first ACL")
    upgrade_node(cluster, 3, VRLOG)
    response = None
    with contextlib.suppress(ConnectionError):
        response = client.read_response()
    assert response is not None
