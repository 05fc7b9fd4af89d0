"""Cases with many client connections that do little or nothing."""

import itertools
import math
import multiprocessing
import socket
import struct
import time
from collections.abc import Callable
from contextlib import ExitStack
from multiprocessing.connection import Connection

from suite.cluster import NODE_IDS, TOPIC
from suite.experiment import Experiment
from suite.metadata_clients import encode_request
from suite.processes import (BenchmarkError, measure_seconds, raise_descriptor_limit,
                             read_peak_resident_mib)

IP_BIND_ADDRESS_NO_PORT = 24
CONNECTION_COUNT = 40_000
MIN_PROCESS_COUNT = 16
SOCKET_TIMEOUT_S = 30
PHASE_TIMEOUT_S = 60
STALLED_CONSUMER_COUNT = 1000
# A shard serves a node's first connection, and a frontend its 200th. Each has its own budget.
READER_INDEXES = (0, 200)
ONE_TOPIC = struct.pack(">ih", 1, len(TOPIC)) + TOPIC.encode()
API_VERSIONS = encode_request(18, 0, b"")
METADATA = encode_request(3, 1, ONE_TOPIC)
# Up to 50 MiB from offset 0 of partition 0.
FETCH = encode_request(1, 4, struct.pack(">iiiib", -1, 500, 1, 50 << 20, 0) + ONE_TOPIC
                       + struct.pack(">iiqi", 1, 0, 0, 50 << 20))


def read_response(connection: socket.socket, min_size: int = 1) -> bytes:
    size = int.from_bytes(connection.recv(4, socket.MSG_WAITALL), "big")
    if size < min_size or len(response := connection.recv(size, socket.MSG_WAITALL)) != size:
        raise BenchmarkError(f"a response of size={size} is incomplete or below {min_size} bytes")
    return response


def create_socket(source_index: int) -> socket.socket:
    """Several source addresses keep the kernel's search for a free source port short."""
    connection = socket.socket()
    connection.setsockopt(socket.IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, 1)
    # Closing resets the connection, which leaves no port in TIME_WAIT.
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    connection.bind((f"127.0.0.{source_index + 2}", 0))
    return connection


def open_connection(port: int, source_index: int = 0) -> socket.socket:
    connection = create_socket(source_index)
    # settimeout would make the socket non-blocking, which disables MSG_WAITALL.
    for option in (socket.SO_RCVTIMEO, socket.SO_SNDTIMEO):
        connection.setsockopt(socket.SOL_SOCKET, option, struct.pack("ll", SOCKET_TIMEOUT_S, 0))
    connection.connect(("127.0.0.1", port))
    return connection


def hold_connections(process_index: int, port: int, count: int, pipe: Connection) -> None:
    """Replaces its count connections at each message on pipe. Answers None, or an error message."""
    try:
        with ExitStack() as cleanup:
            while pipe.recv():
                cleanup.close()
                connections = [cleanup.enter_context(open_connection(port, process_index))
                               for _ in range(count)]
                for request in (API_VERSIONS, METADATA):
                    for connection in connections:
                        connection.sendall(request)
                    for connection in connections:
                        read_response(connection)
                pipe.send(None)
    except (BenchmarkError, OSError) as error:
        pipe.send(f"a connection to port={port} failed: {error}")


def start_client_process(cleanup: ExitStack, function: Callable[..., None],
                         *arguments: object) -> Connection:
    """Runs function(*arguments, pipe), and returns the other end of that pipe."""
    pipe, child_pipe = multiprocessing.Pipe()
    process = multiprocessing.Process(target=function, args=(*arguments, child_pipe))
    process.start()
    cleanup.callback(process.join)
    cleanup.callback(process.kill)
    child_pipe.close()
    return cleanup.enter_context(pipe)


def reconnect_clients(pipes: list[Connection]) -> None:
    deadline = time.monotonic() + PHASE_TIMEOUT_S
    for pipe in pipes:
        pipe.send(True)
    for pipe in pipes:
        if not pipe.poll(max(0, deadline - time.monotonic())):
            raise BenchmarkError(f"the clients did not connect within {PHASE_TIMEOUT_S} s")
        if message := pipe.recv():
            raise BenchmarkError(message)


def measure_connections(experiment: Experiment) -> None:
    """40,000 clients connect and then reconnect at once, on as few nodes as the file limit allows.
    """
    limit = raise_descriptor_limit()
    # A node reserves descriptors for peers and files, and has up to 200 open before any client.
    node_count = math.ceil(CONNECTION_COUNT / (limit - min(limit // 4, 4096) - 200))
    process_count = node_count * math.ceil(MIN_PROCESS_COUNT / node_count)
    experiment.record_value("file limit", limit)
    experiment.record_value("nodes", node_count)
    with (experiment.start_cluster(node_count=max(node_count, len(NODE_IDS))) as cluster,
          ExitStack() as cleanup):
        pipes = [
            start_client_process(cleanup, hold_connections, index,
                                 cluster.get_client_port(1 + index % node_count),
                                 len(range(index, CONNECTION_COUNT, process_count)))
            for index in range(process_count)]
        pids = cluster.list_pids()[:node_count]
        initial_mib = sum(map(read_peak_resident_mib, pids))
        for phase in ("connect", "reconnect"):
            experiment.record_value(f"{phase}: seconds",
                                    measure_seconds(lambda: reconnect_clients(pipes)))
            growth_mib = sum(map(read_peak_resident_mib, pids)) - initial_mib
            experiment.record_value(f"{phase}: peak KiB per connection",
                                    1024 * growth_mib / CONNECTION_COUNT, ("<=", 8))


def measure_stalled_consumers(experiment: Experiment) -> None:
    """1,000 consumers of one node each request 5 GB and read nothing, beside two that read."""
    raise_descriptor_limit()
    with experiment.start_cluster(1) as cluster, ExitStack() as cleanup:
        experiment.run_load(cluster, rate=100_000, batch=100, producers=4, threads=2)
        initial_sizes = list(map(read_peak_resident_mib, cluster.list_pids()))
        stalled = [cleanup.enter_context(open_connection(cluster.get_client_port(1)))
                   for _ in range(STALLED_CONSUMER_COUNT + len(READER_INDEXES))]
        readers = itertools.cycle([stalled.pop(index) for index in READER_INDEXES])
        for connection in stalled:
            connection.sendall(FETCH * 100)
        end_time = time.monotonic() + 30
        latencies = []
        while time.monotonic() < end_time:
            reader = next(readers)
            reader.sendall(FETCH)
            latencies.append(measure_seconds(lambda: read_response(reader, min_size=10_000)))
        experiment.record_value("peak growth of a node, MiB", max(
            read_peak_resident_mib(pid) - initial_size
            for pid, initial_size in zip(cluster.list_pids(), initial_sizes)))
    experiment.record_value("reading consumer: fetches", len(latencies))
    experiment.record_value("reading consumer: longest fetch, s", max(latencies))
