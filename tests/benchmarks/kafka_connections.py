"""Measures the cost of idle connections, of a mass reconnection and of stalled consumers.

Usage: PYTHONPATH=tests python3 tests/benchmarks/kafka_connections.py [CONNECTION_COUNT]
"""

import math
import multiprocessing
import re
import resource
import socket
import struct
import sys
import tempfile
import time
from pathlib import Path

from harness.cluster import Cluster
from harness.ports import reserve_ports

TOPIC = "connections"
CONNECTIONS_PER_PROCESS = 2500
RESERVED_DESCRIPTOR_COUNT = 500
STALLED_CONSUMER_COUNT = 1000


def encode_request(api_key, version, body):
    return struct.pack(">ihhih", 10 + len(body), api_key, version, 0, 0) + body


ONE_TOPIC = struct.pack(">ih", 1, len(TOPIC)) + TOPIC.encode()
API_VERSIONS = encode_request(18, 0, b"")
METADATA = encode_request(3, 1, ONE_TOPIC)
FETCH = encode_request(1, 4, struct.pack(">iiiib", -1, 500, 1, 50 << 20, 0) + ONE_TOPIC
                       + struct.pack(">iiqi", 1, 0, 0, 50 << 20))


def read_response(connection):
    [size] = struct.unpack(">i", connection.recv(4, socket.MSG_WAITALL))
    assert len(connection.recv(size, socket.MSG_WAITALL)) == size
    return size


def open_connection(port, source_index=0):
    """Several source addresses keep the search for a free source port short."""
    connection = socket.socket()
    connection.bind((f"127.0.0.{source_index + 1}", 0))
    connection.connect(("127.0.0.1", port))
    return connection


def hold_connections(process_index, ports, barrier):
    for _ in range(2):
        barrier.wait()
        connections = [open_connection(ports[index % len(ports)], process_index)
                       for index in range(CONNECTIONS_PER_PROCESS)]
        for request in (API_VERSIONS, METADATA):
            for connection in connections:
                connection.sendall(request)
            for connection in connections:
                read_response(connection)
        barrier.wait()
        barrier.wait()
        for connection in connections:
            connection.close()


def get_resident_size(cluster, node_ids, field="VmRSS"):
    statuses = (Path(f"/proc/{cluster.get_pid(node)}/status").read_text() for node in node_ids)
    return sum(int(re.search(rf"{field}:\s+(\d+)", status)[1]) << 10 for status in statuses)


def measure_connections(cluster, node_ids, connection_count):
    process_count = connection_count // CONNECTIONS_PER_PROCESS
    barrier = multiprocessing.Barrier(process_count + 1, timeout=300)
    ports = [cluster.get_kafka_port(node) for node in node_ids]
    for index in range(process_count):
        multiprocessing.Process(target=hold_connections, args=(index, ports, barrier)).start()
    initial_size = get_resident_size(cluster, node_ids)
    for phase in ("connect", "reconnect"):
        start_time = time.monotonic()
        barrier.wait()
        barrier.wait()
        duration = time.monotonic() - start_time
        size = (get_resident_size(cluster, node_ids) - initial_size) // connection_count
        print(f"{phase}: connections={connection_count} nodes={len(node_ids)} "
              f"seconds={duration:.2f} bytes_per_connection={size}")
        barrier.wait()


def measure_stalled_consumers(cluster):
    cluster.produce_lines(TOPIC, ["x" * 1000] * 64_000, "--partition", 0)
    initial_size = get_resident_size(cluster, [1])
    stalled = [open_connection(cluster.get_kafka_port(1)) for _ in range(STALLED_CONSUMER_COUNT)]
    for connection in stalled:
        connection.sendall(FETCH * 100)
    reader = open_connection(cluster.get_kafka_port(1))
    end_time = time.monotonic() + 30
    latencies = []
    while (start_time := time.monotonic()) < end_time:
        reader.sendall(FETCH)
        assert read_response(reader) > 1000
        latencies.append(time.monotonic() - start_time)
    growth = get_resident_size(cluster, [1], "VmHWM") - initial_size
    print(f"stalled: consumers={len(stalled)} peak_growth_mib={growth >> 20} "
          f"other_consumer_fetches={len(latencies)} longest_fetch_seconds={max(latencies):.2f}")


def main():
    connection_count = int(sys.argv[1]) if len(sys.argv) > 1 else 40_000
    capacity = resource.getrlimit(resource.RLIMIT_NOFILE)[1] - RESERVED_DESCRIPTOR_COUNT
    node_count = math.ceil(connection_count / capacity)
    with tempfile.TemporaryDirectory() as directory, reserve_ports(100) as base_port:
        cluster = Cluster(Path(directory), base_port)
        cluster.run_dev("up", "--nodes", max(node_count, 3), "--base-port", base_port,
                        "--set=shard_count=2")
        try:
            cluster.create_topic(TOPIC, 24)
            measure_connections(cluster, cluster.node_ids[:node_count], connection_count)
            measure_stalled_consumers(cluster)
        finally:
            cluster.run_dev("kill", *cluster.node_ids)


if __name__ == "__main__":
    main()
