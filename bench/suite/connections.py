"""Cases with many client connections that do little or nothing."""

import math
import multiprocessing
import multiprocessing.synchronize
import resource
import socket
import struct
import time
from contextlib import ExitStack

from suite.cluster import NODE_IDS, TOPIC
from suite.experiment import Experiment
from suite.processes import BenchmarkError, measure_seconds, read_peak_resident_mib

IP_BIND_ADDRESS_NO_PORT = 24
PROCESS_COUNT = 16
CONNECTIONS_PER_PROCESS = 2500
RESERVED_DESCRIPTOR_COUNT = 2000
STALLED_CONSUMER_COUNT = 1000


def encode_request(api_key: int, version: int, body: bytes) -> bytes:
    return struct.pack(">ihhih", 10 + len(body), api_key, version, 0, 0) + body


ONE_TOPIC = struct.pack(">ih", 1, len(TOPIC)) + TOPIC.encode()
API_VERSIONS = encode_request(18, 0, b"")
METADATA = encode_request(3, 1, ONE_TOPIC)
# Up to 50 MiB from offset 0 of partition 0.
FETCH = encode_request(1, 4, struct.pack(">iiiib", -1, 500, 1, 50 << 20, 0) + ONE_TOPIC
                       + struct.pack(">iiqi", 1, 0, 0, 50 << 20))


def raise_descriptor_limit() -> int:
    limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (limit, limit))
    return limit


def read_response(connection: socket.socket, min_size: int = 1) -> bytes:
    size = int.from_bytes(connection.recv(4, socket.MSG_WAITALL), "big")
    if size < min_size or len(response := connection.recv(size, socket.MSG_WAITALL)) != size:
        raise BenchmarkError(f"a response of size={size} is incomplete or below {min_size} bytes")
    return response


def open_connection(port: int, source_index: int = 0) -> socket.socket:
    """Several source addresses keep the kernel's search for a free source port short."""
    connection = socket.socket()
    connection.setsockopt(socket.IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, 1)
    # Closing resets the connection, which leaves no port in TIME_WAIT.
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    connection.bind((f"127.0.0.{source_index + 2}", 0))
    connection.connect(("127.0.0.1", port))
    return connection


def hold_connections(process_index: int, ports: list[int],
                     barrier: multiprocessing.synchronize.Barrier) -> None:
    barrier.wait()
    for _ in range(2):
        with ExitStack() as cleanup:
            connections = [
                cleanup.enter_context(open_connection(ports[index % len(ports)], process_index))
                for index in range(CONNECTIONS_PER_PROCESS)]
            for request in (API_VERSIONS, METADATA):
                for connection in connections:
                    connection.sendall(request)
                for connection in connections:
                    read_response(connection)
            barrier.wait()
            barrier.wait()


def measure_connections(experiment: Experiment) -> None:
    """40,000 clients connect and then reconnect at once, on as few nodes as the file limit allows.
    """
    connection_count = PROCESS_COUNT * CONNECTIONS_PER_PROCESS
    capacity = raise_descriptor_limit() - RESERVED_DESCRIPTOR_COUNT
    if capacity * len(NODE_IDS) < connection_count:
        raise BenchmarkError(f"the file limit allows only {capacity} connections on each node")
    node_count = math.ceil(connection_count / capacity)
    experiment.record_value("nodes", node_count)
    with experiment.start_cluster() as cluster:
        barrier = multiprocessing.Barrier(PROCESS_COUNT + 1, timeout=120)
        ports = [cluster.get_client_port(node_id) for node_id in NODE_IDS[:node_count]]
        for index in range(PROCESS_COUNT):
            multiprocessing.Process(target=hold_connections, args=(index, ports, barrier)).start()
        pids = cluster.list_pids()[:node_count]
        initial_mib = sum(map(read_peak_resident_mib, pids))
        barrier.wait()
        for phase in ("connect", "reconnect"):
            experiment.record_value(f"{phase}: seconds", measure_seconds(barrier.wait))
            growth_mib = sum(map(read_peak_resident_mib, pids)) - initial_mib
            experiment.record_value(f"{phase}: peak KiB per connection",
                                    1024 * growth_mib / connection_count, ("<=", 8))
            barrier.wait()


def measure_stalled_consumers(experiment: Experiment) -> None:
    """1,000 consumers of one node each request 5 GB and read nothing, beside one that reads."""
    raise_descriptor_limit()
    with experiment.start_cluster(1) as cluster, ExitStack() as cleanup:
        experiment.run_load(cluster, rate=100_000, batch=100, producers=4, threads=2)
        initial_sizes = list(map(read_peak_resident_mib, cluster.list_pids()))
        reader, *stalled = (cleanup.enter_context(open_connection(cluster.get_client_port(1)))
                            for _ in range(STALLED_CONSUMER_COUNT + 1))
        for connection in stalled:
            connection.sendall(FETCH * 100)
        end_time = time.monotonic() + 30
        latencies = []
        while time.monotonic() < end_time:
            reader.sendall(FETCH)
            latencies.append(measure_seconds(lambda: read_response(reader, min_size=10_000)))
        experiment.record_value("peak growth of a node, MiB", max(
            read_peak_resident_mib(pid) - initial_size
            for pid, initial_size in zip(cluster.list_pids(), initial_sizes)))
    experiment.record_value("reading consumer: fetches", len(latencies))
    experiment.record_value("reading consumer: longest fetch, s", max(latencies))
