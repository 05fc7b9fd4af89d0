"""A consumer learns the epoch of a primary that cannot report to the control primary."""

import struct

import pytest

from harness.commands import wait_until
from harness.faults.network import add_reverse_links, drop_packets
from harness.faults.node_client import decode_values
from harness.scenarios.leader_epochs import fetch_partition
from harness.scenarios.stalled_groups import create_assigned_topic, wait_for_append

pytestmark = pytest.mark.bug(488)

TOPIC = b"\x00\x06events"
# Metadata version 7, which kafka-python lacks, is the first with leader epochs.
METADATA_REQUEST = struct.pack(">hhihi", 3, 7, 0, 0, 1) + TOPIC + b"\x00"


def request_leader_epoch(client):
    client.socket.sendall(len(METADATA_REQUEST).to_bytes(4) + METADATA_REQUEST)
    response = client.reader.read(int.from_bytes(client.reader.read(4)))
    # The fields are is_internal, the partition count, and the error, index, leader and epoch.
    return struct.unpack_from(">bihiii", response, response.index(TOPIC) + len(TOPIC))[-1]


def test_fenced_consumer_continues(start_fault_cluster, connect_client):
    def fetch_with_reported_epoch():
        return decode_values(fetch_partition(client, 0, request_leader_epoch(client))[1])

    cluster = start_fault_cluster(6, 1, has_private_network=True, failure_timeout="1500ms")
    cluster.run_admin("topic", "delete", "events")
    create_assigned_topic(cluster, "events", [[4, 5, 6]])
    wait_for_append(cluster, 4, "events")
    # Nodes 1 to 3 are the control group, and node 5 succeeds node 4.
    with drop_packets(cluster, add_reverse_links([(node_id, 5) for node_id in (1, 2, 3)])):
        cluster.run_dev("kill", 4)
        wait_for_append(cluster, 6, "events")
        client = connect_client(cluster, 6)
        wait_until(fetch_with_reported_epoch, "a Fetch that is not fenced", timeout=30)
