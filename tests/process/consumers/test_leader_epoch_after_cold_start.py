"""After an error for a topic, Java 2.4 to 2.7 omit each partition whose leader epoch has decreased.

A group's leader then assigns only the others, and refreshes after metadata.max.age.ms. Later
releases reset their epochs by the topic ID: see tests/kafka/test_cold_start.py.
"""

import struct

import pytest
from kafka.protocol.types import Int8, Int16, Int32

from harness.commands import wait_until
from harness.faults.node_client import define_request
from harness.scenarios.stalled_groups import create_assigned_topic, wait_for_append

NO_LEADER_EPOCH = -1


class RawBytes:
    """The rest of a message. kafka-python lacks the types of the flexible versions."""
    encode = staticmethod(bytes)

    @staticmethod
    def decode(stream):
        return stream.read()


ApiVersionsRequest = define_request(18, 3, {"header_tag_count": Int8, "body": RawBytes},
                                    {"error_code": Int16})
MetadataRequest = define_request(
    3, 9, {"header_tag_count": Int8, "body": RawBytes},
    {"header_tag_count": Int8, "throttle_time_ms": Int32, "body": RawBytes})


def encode_compact_string(text):
    return bytes([len(text) + 1]) + text.encode()


def get_leader_epoch(client):
    """Asks as Java 2.7 does. Returns NO_LEADER_EPOCH for an error of the topic."""
    software = encode_compact_string("apache-kafka-java") + encode_compact_string("2.7.2")
    assert client.call_api(ApiVersionsRequest(0, software + bytes(1))).error_code == 0
    name = encode_compact_string("events")
    # An array of one topic, three false flags, and no tags.
    body = client.call_api(MetadataRequest(0, b"\x02" + name + bytes(5))).body
    prefix, _, suffix = body.rpartition(name)
    if prefix[-2:] != bytes(2):
        return NO_LEADER_EPOCH
    _is_internal, _array_size, _error_code, _index, _leader, leader_epoch = struct.unpack_from(
        ">?Bhiii", suffix)
    return leader_epoch


@pytest.mark.bug(4981)
def test_booting_node_reports_no_lower_leader_epoch(start_fault_cluster, connect_client):
    cluster = start_fault_cluster(6, 1)
    cluster.run_admin("topic", "delete", "events")
    create_assigned_topic(cluster, "events", [[4, 5, 6]])
    wait_for_append(cluster, 4, "events")
    cluster.run_dev("kill", 4)
    client = connect_client(cluster, 1)
    wait_until(lambda: get_leader_epoch(client) > 0, "a leader epoch above 0")
    cluster.wait_until_idle([1, 2, 3])
    cluster.run_dev("kill", *cluster.node_ids)

    # Nodes 1 to 3 are the control group, to which no replica has reported yet.
    cluster.run_dev("start", 1, 2, 3)
    cluster.wait_until_idle([1, 2, 3])
    leader_epoch = get_leader_epoch(connect_client(cluster, 1))
    assert leader_epoch == NO_LEADER_EPOCH or leader_epoch > 0

    cluster.run_dev("start", 5, 6)
    client = connect_client(cluster, 1)
    wait_until(lambda: get_leader_epoch(client) > 0, "the leader epoch of the next primary")
