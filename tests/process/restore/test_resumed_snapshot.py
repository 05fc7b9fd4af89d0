"""A machine that resumes from a snapshot with its memory keeps its process ID.

To its peers, it repeats the positions of an earlier time. The test sends such frames again.
"""

import re
import socket
import struct

from harness.commands import wait_until
from harness.faults import node_faults
from harness.scenarios.resumed_snapshots import record_connections

ENVELOPE = struct.Struct("<6xHI8x")
HEARTBEAT_BUNDLE_TYPE = 0x0705


def find_frames_through_first_heartbeat(recordings):
    for content in map(bytes, recordings):
        position = 0
        while position + ENVELOPE.size <= len(content):
            frame_type, body_size = ENVELOPE.unpack_from(content, position)
            position += ENVELOPE.size + body_size
            if frame_type == HEARTBEAT_BUNDLE_TYPE and position <= len(content):
                return content[:position]
    return None


def test_peer_detects_a_decreasing_position_of_one_process(start_fault_cluster):
    cluster = start_fault_cluster(partition_count=1, shard_count=1)
    hidden_port = cluster.get_kafka_port(4)
    config_path = cluster.get_node_directory(3) / "node.toml"
    cluster.run_dev("kill", *cluster.node_ids)
    config_path.write_text(re.sub(r"(?m)^peer_\w+_address.*\n", "", config_path.read_text())
                           + f'peer_listen_address = "127.0.0.1:{hidden_port}"\n'
                           + f'peer_advertised_address = "{cluster.get_peer_address(3)}"\n')
    with record_connections(cluster.get_kafka_port(3) + 1, hidden_port) as recordings:
        cluster.start_node(3)
        # Both nodes then use the connection that node 1 has opened.
        with node_faults.pause_nodes(cluster, [3]):
            cluster.start_node(1)
        frames = wait_until(lambda: find_frames_through_first_heartbeat(recordings), "a heartbeat")
        cluster.start_node(2)
        cluster.produce_lines("events", ["value"])
        cluster.wait_until_recovered()

        def repeat_frames():
            with socket.create_connection(("127.0.0.1", hidden_port)) as connection:
                connection.sendall(frames)
                connection.recv(1 << 16)
            return "has lost completed writes: node 3 saw WAL position" in cluster.read_log(1)

        wait_until(repeat_frames, "the detection", 20)
        wait_until(lambda: cluster.list_replicas(3, "events")[0]["membership_epoch"] > 0,
                   "a new incarnation on node 1")
        cluster.wait_until_recovered()
        assert cluster.consume_lines("events") == ["value"]
