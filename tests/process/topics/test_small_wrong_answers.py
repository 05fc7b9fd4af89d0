"""Five unrelated wrong answers of the admin and Kafka interfaces."""

import struct
import time

import pytest
from kafka.protocol.admin import DescribeGroupsRequest
from kafka.protocol.metadata import MetadataResponse
from kafka.protocol.types import Array, Boolean, Int32, Int64, String

from harness.commands import wait_until
from harness.faults.node_client import NodeClient, define_request, make_join
from harness.faults.node_faults import pause_nodes
from harness.faults.security import set_password
from harness.scenarios.cluster_setups import start_secure_node

pytestmark = pytest.mark.bug(241)

DESCRIBE_OPERATION = 8
AlterClientQuotasRequest = define_request(49, 0, {
    "entries": Array(("entity", Array(("type", String()), ("name", String()))),
                     ("changes", Array(("key", String()), ("float_bits", Int64),
                                       ("remove", Boolean)))),
    "validate_only": Boolean}, {})
ClusterOperationsRequest = define_request(
    3, 8, {"topics": Array(String()), "allow_creation": Boolean,
           "include_cluster_operations": Boolean, "include_topic_operations": Boolean},
    {"metadata": MetadataResponse[5].SCHEMA, "cluster_operations": Int32})


def test_abandoned_quota_change_spares_later_one(start_fault_cluster):
    cluster = start_fault_cluster(4, 1, rack_count=3)
    change = ("producer_byte_rate", int.from_bytes(struct.pack(">d", 1000)), False)
    with pause_nodes(cluster, [4]):
        time.sleep(0.05)
        with NodeClient(cluster, 4) as client:
            client.send_request(
                AlterClientQuotasRequest([([("client-id", "bulk")], [change])], False))
        cluster.call_node(1, "quota.set", client_id="bulk", limits={"producer_byte_rate": 1e9})
    time.sleep(2)
    quotas = cluster.query_admin("quota", "list")["quotas"]
    assert 1000 not in [quota["limits"]["producer_byte_rate"] for quota in quotas]


def test_second_group_deletion_keeps_first_copy(start_fault_cluster, connect_client):
    cluster = start_fault_cluster(1, 1, 1)
    cluster.produce_lines("events", ["value"] * 100)
    client = connect_client(cluster, 1)
    for offset in (100, 50, 3):
        client.commit_offsets("group", {0: offset})
        cluster.run_client("group", "delete", "group")
    restored_offsets = []
    for options in ([], ["--earlier=1"], ["--earlier=2"]):
        cluster.run_client("group", "undelete", "group", "--force", *options)
        restored_offsets.append(client.fetch_committed_offset("group")[1])
    assert restored_offsets == [3, 50, 100]
    cluster.run_client("group", "undelete", "group", "--force", "--earlier=3", expected_status=1)


def test_move_from_unknown_node_is_refused(start_fault_cluster):
    result = start_fault_cluster(1, 1, 1).run_admin(
        "partition", "move", "events", 0, "--from", 99, "--to", 1, expected_status=None)
    assert result.returncode != 0


def test_description_during_rebalance_lists_all_members(start_fault_cluster, connect_client):
    def count_members():
        return len(client.call_api(DescribeGroupsRequest[0](["group"])).groups[0][-1])

    cluster = start_fault_cluster(1, 1, 1)
    client = connect_client(cluster, 1)
    client.commit_offsets("group", {0: 0})
    assert client.call_api(make_join("group")).error_code == 0
    connect_client(cluster, 1).send_request(make_join("group"))
    wait_until(lambda: count_members() == 2, "the second member")
    connect_client(cluster, 1).send_request(make_join("group"))
    wait_until(lambda: count_members() == 3, "the third member")


def test_user_without_rights_has_no_cluster_operation(start_fault_cluster, connect_client):
    cluster = start_secure_node(start_fault_cluster)
    set_password(cluster, "nobody")
    client = connect_client(cluster, 1, "nobody")
    response = client.call_api(ClusterOperationsRequest([], False, True, False))
    assert not response.cluster_operations & (1 << DESCRIBE_OPERATION)
