"""A node whose disk is stalled follows revocations, and describes no topic as it was."""

import pytest
from kafka.protocol.admin import DescribeConfigsRequest
from kafka.protocol.metadata import MetadataRequest

from harness.commands import wait_until
from harness.faults.node_client import make_batch
from harness.faults.node_faults import stall_disks
from harness.faults.security import USER_NAME
from harness.scenarios.stalled_disks import get_topic_error, start_cluster

pytestmark = pytest.mark.bug(321)

LEADER_NOT_AVAILABLE, REQUEST_TIMED_OUT, TOPIC_AUTHORIZATION_FAILED = 5, 7, 29
TOPIC = 2


def test_denial_applies(start_fault_cluster, connect_client):
    cluster = start_cluster(start_fault_cluster, is_secure=True)

    def get_append_error():
        return connect_client(cluster, 3).append_batch(make_batch([b"value"]))[0]

    wait_until(lambda: get_append_error() == 0, "an append")
    with stall_disks(cluster, [3]):
        cluster.run_admin("user", "grant", "--deny", USER_NAME, "write", "--prefix=events",
                          node_id=1)
        wait_until(lambda: get_append_error() == TOPIC_AUTHORIZATION_FAILED, "the denial", 15)


def test_changed_topic_is_not_described_as_it_was(start_fault_cluster, connect_client):
    cluster = start_cluster(start_fault_cluster)

    def describe_topic():
        client = connect_client(cluster, 3)
        [(error, _, _, partitions)] = client.call_api(MetadataRequest[1](["events"])).topics
        request = DescribeConfigsRequest[0]([(TOPIC, "events", None)])
        return error, len(partitions), client.call_api(request).resources[0][0]

    def list_leaders():
        [topic] = connect_client(cluster, 3).call_api(MetadataRequest[1](["events"])).topics
        return [partition[2] for partition in topic[3]]

    with stall_disks(cluster, [3]):
        cluster.run_admin("topic", "alter", "events", "--partitions=3", node_id=1)
        wait_until(lambda: describe_topic() == (0, 3, REQUEST_TIMED_OUT), "the growth", 15)
        wait_until(lambda: set(list_leaders()) <= {1, 2}, "the new leaders", 15)
    wait_until(lambda: describe_topic() == (0, 3, 0), "the settings")


def test_deleted_topic_is_not_described(start_fault_cluster, connect_client):
    cluster = start_cluster(start_fault_cluster)
    with stall_disks(cluster, [3]):
        cluster.run_admin("topic", "delete", "events", node_id=1)
        wait_until(lambda: get_topic_error(connect_client(cluster, 3), "events")
                   == LEADER_NOT_AVAILABLE, "the error", 15)
