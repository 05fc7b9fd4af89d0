"""After an error for a topic, Java 2.4 to 2.7 omit each partition whose leader epoch has decreased.

A group's leader then assigns only the others, and refreshes after metadata.max.age.ms. Later
releases reset their epochs by the topic ID, and need an error beside an unknown epoch.
tests/kafka/test_cold_start.py runs the real client.
"""

import struct

import pytest
from kafka.protocol.types import Int8, Int16, Int32

from harness.commands import wait_until
from harness.faults.node_client import define_request
from harness.scenarios.stalled_groups import create_assigned_topic, wait_for_append

NO_LEADER_EPOCH = -1
# The Metadata version with which the test asks as each Java release.
METADATA_VERSIONS = {"2.7.2": 9, "4.4.0": 12}


class RawBytes:
    """The rest of a message. kafka-python lacks the types of the flexible versions."""
    encode = staticmethod(bytes)

    @staticmethod
    def decode(stream):
        return stream.read()


ApiVersionsRequest = define_request(18, 3, {"header_tag_count": Int8, "body": RawBytes},
                                    {"error_code": Int16})
METADATA_REQUESTS = {version: define_request(
    3, version, {"header_tag_count": Int8, "body": RawBytes},
    {"header_tag_count": Int8, "throttle_time_ms": Int32, "body": RawBytes}) for version in (9, 12)}


def encode_compact_string(text):
    return bytes([len(text) + 1]) + text.encode()


def get_leader_epoch(client, java_release):
    """Returns NO_LEADER_EPOCH for an error of the topic and, with topic IDs, of the partition."""
    software = encode_compact_string("apache-kafka-java") + encode_compact_string(java_release)
    assert client.call_api(ApiVersionsRequest(0, software + bytes(1))).error_code == 0
    version = METADATA_VERSIONS[java_release]
    topic_id = bytes(16 if version >= 10 else 0)
    name = encode_compact_string("events")
    # An array of one topic, false flags, and no tags.
    request_body = b"\x02" + topic_id + name + bytes(4 if topic_id else 5)
    body = client.call_api(METADATA_REQUESTS[version](0, request_body)).body
    prefix, _, suffix = body.rpartition(name)
    if prefix[-2:] != bytes(2):
        return NO_LEADER_EPOCH
    _is_internal, _array_size, error_code, _index, _leader, leader_epoch = struct.unpack_from(
        ">?Bhiii", suffix, len(topic_id))
    return NO_LEADER_EPOCH if topic_id and error_code else leader_epoch


@pytest.mark.bug(4981)
def test_booting_node_reports_no_lower_leader_epoch(start_fault_cluster, connect_client):
    def get_leader_epochs():
        return [get_leader_epoch(connect_client(cluster, 1), java_release)
                for java_release in METADATA_VERSIONS]

    cluster = start_fault_cluster(6, 1)
    cluster.run_admin("topic", "delete", "events")
    create_assigned_topic(cluster, "events", [[4, 5, 6]])
    wait_for_append(cluster, 4, "events")
    cluster.run_dev("kill", 4)
    wait_until(lambda: min(get_leader_epochs()) > 0, "a leader epoch above 0")
    cluster.wait_until_idle([1, 2, 3])
    cluster.run_dev("kill", *cluster.node_ids)

    # Nodes 1 to 3 are the control group, to which no replica has reported yet.
    cluster.run_dev("start", 1, 2, 3)
    cluster.wait_until_idle([1, 2, 3])
    for leader_epoch in get_leader_epochs():
        assert leader_epoch == NO_LEADER_EPOCH or leader_epoch > 0

    cluster.run_dev("start", 5, 6)
    wait_until(lambda: min(get_leader_epochs()) > 0, "the leader epoch of the next primary")
