"""A batch that is delayed by less than failure_timeout is not stored behind a later one."""

import struct
import time

import pytest

from harness.commands import VRLOG
from harness.faults.node_client import make_batch
from harness.faults.node_faults import pause_nodes, wait_until_threads_stopped
from harness.faults.produce_connection import encode_records
from harness.scenarios.appends import append_values, check_not_overtaken
from harness.upgrade import upgrade_node

pytestmark = pytest.mark.bug(204)

CLIENT_ID = "producer"
REQUEST_TIMED_OUT = 7


@pytest.mark.parametrize("format_version", [
    pytest.param(6, marks=pytest.mark.known_bug(204)), 7])
@pytest.mark.parametrize("is_connection_new", [False, True])
def test_briefly_delayed_batch_is_not_overtaken(start_fault_cluster, connect_client,
                                                format_version, is_connection_new):
    cluster = start_fault_cluster(partition_count=1, failure_timeout="60s",
                                  format_version=format_version)
    primary_id = cluster.get_primary("events")
    forwarder_id = primary_id % 3 + 1
    client = connect_client(cluster, forwarder_id, client_id=CLIENT_ID)
    client.append_batch(make_batch([b"initial"]))
    with pause_nodes(cluster, [forwarder_id]):
        wait_until_threads_stopped(cluster, forwarder_id)
        if is_connection_new:
            client = connect_client(cluster, forwarder_id, client_id=CLIENT_ID)
        client.send_batch(make_batch([b"first"]))
        later_offset = append_values(cluster, primary_id, [b"second"], CLIENT_ID)
        time.sleep(0.1)
    check_not_overtaken(client, later_offset)


def test_roll_forgets_no_later_batch(start_fault_cluster, connect_client):
    """A node cannot tell a batch that is sent after the roll from one that is delayed that long."""
    cluster = start_fault_cluster(partition_count=1)
    primary_id = cluster.get_primary("events")
    clients = [connect_client(cluster, primary_id, client_id=CLIENT_ID) for _ in range(2)]
    clients[0].append_batch(make_batch([b"initial"]))
    later_offset = append_values(cluster, primary_id % 3 + 1, [b"second"], CLIENT_ID)
    for node_id in cluster.node_ids:
        upgrade_node(cluster, node_id, VRLOG)
    for client in clients:
        client.send_batch(make_batch([b"first"]))
        check_not_overtaken(client, later_offset)


@pytest.mark.parametrize("clock_offset_ms", [0, 3_600_000])
def test_later_batch_with_lower_timestamp_does_not_overtake(
        start_fault_cluster, connect_client, clock_offset_ms):
    """With clock_offset_ms=0, the delayed batch's timestamp looks like the time of its sending."""
    cluster = start_fault_cluster(partition_count=1)
    primary_id = cluster.get_primary("events")
    client = connect_client(cluster, primary_id, client_id=CLIENT_ID)
    later_offset = append_values(cluster, primary_id % 3 + 1, [b"second"], CLIENT_ID)
    time.sleep(0.01)
    timestamp = time.time_ns() // 1_000_000 + clock_offset_ms
    client.send_batch(encode_records([(None, b"first")], -1, -1, timestamp))
    check_not_overtaken(client, later_offset)


def test_held_batch_gets_error_that_librdkafka_counts(start_fault_cluster, connect_client):
    """After NOT_LEADER_OR_FOLLOWER, librdkafka resends a batch even with retries=0."""
    cluster = start_fault_cluster(partition_count=1, request_hold_timeout="1s")
    backup_id = cluster.get_primary("events") % 3 + 1
    cluster.run_dev("kill", *set(cluster.node_ids) - {backup_id})
    client = connect_client(cluster, backup_id)
    api_versions = struct.pack(">hhihb", 18, 3, 0, 0, 0) + b"\x0blibrdkafka\x062.0.2\x00"
    client.socket.sendall(len(api_versions).to_bytes(4) + api_versions)
    client.reader.read(int.from_bytes(client.reader.read(4)))
    assert client.append_batch(make_batch([b"held"]))[0] == REQUEST_TIMED_OUT
