"""A light librdkafka client that shares its node with heavy ones."""

import json
import os
import struct
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import replace

from kafka.record.default_records import DefaultRecordBatchBuilder

from suite.cluster import NODE_IDS, VrlogCluster
from suite.connections import open_connection, read_response, start_client_process
from suite.experiment import Experiment, Measurement
from suite.metadata_clients import NO_ERROR, encode_request
from suite.processes import BenchmarkError, raise_descriptor_limit, read_cpu_seconds
from suite.reconnecting_clients import connect_clients
from suite.security import SecurityFiles

HEAVY_TOPIC = "heavy"
HEAVY_CLIENT_COUNT = 64
RECONNECTING_CLIENT_COUNT = 15_000
GZIP = 1


def get_heavy_cpus(cluster: VrlogCluster) -> list[int]:
    """Omits the light client's CPU, for which it would otherwise wait longer than for the node."""
    return cluster.generator_cpus[1:] or cluster.generator_cpus


def run_light_client(experiment: Experiment, cluster: VrlogCluster,
                     action: Callable[[], object] | None = None) -> Measurement:
    """Measures the partition that node 1 leads."""
    partition = [entry["leader"] for entry in cluster.list_partitions()].index(1)
    return replace(experiment, bench_cpus=cluster.generator_cpus[:1]).run_load(
        cluster, action, driver="rdkafka", rate=1500, producers=1, threads=1, consumer_threads=1,
        report_partitions=partition)


def create_heavy_topic(cluster: VrlogCluster, partition_count: int) -> list[int]:
    """Returns the partitions that node 1 leads."""
    cluster.run_admin("topic", "create", HEAVY_TOPIC, "--partitions", partition_count,
                      f"--config=retention.bytes={32 << 20}", f"--config=segment.bytes={32 << 20}")
    topic = json.loads(cluster.run_admin("topic", "describe", HEAVY_TOPIC, "--json"))
    return [index for index, entry in enumerate(topic["partitions"]) if entry["leader"] == 1]


def encode_batch(value: bytes, codec: int) -> bytes:
    builder = DefaultRecordBatchBuilder(2, codec, False, -1, -1, -1, len(value))
    builder.append(0, None, None, value, [])
    return bytes(builder.build())


def encode_produce(partition: int, batch: bytes) -> bytes:
    return encode_request(0, 3, struct.pack(">hhiih", -1, -1, 30_000, 1, len(HEAVY_TOPIC))
                          + HEAVY_TOPIC.encode() + struct.pack(">iii", 1, partition, len(batch))
                          + batch)


def repeat_request(port: int, request: bytes, interval_s: float,
                   stop_event: threading.Event) -> list[float]:
    """Returns the latency of each request in seconds."""
    latencies = []
    with open_connection(port) as connection:
        while not stop_event.wait(interval_s):
            start_time = time.monotonic()
            connection.sendall(request)
            if (error := read_response(connection)[-22:-20]) != NO_ERROR:
                raise BenchmarkError(f"an append to {HEAVY_TOPIC} failed with error={error!r}")
            latencies.append(time.monotonic() - start_time)
    return latencies


def measure_heavy_producers(experiment: Experiment, batch: bytes) -> None:
    # It is too large to be decompressed on an event loop.
    small_batch = encode_batch(os.urandom(5000) * 8, GZIP)
    stop_event = threading.Event()
    with (experiment.start_vrlog_cluster(len(NODE_IDS)) as cluster,
          ThreadPoolExecutor(HEAVY_CLIENT_COUNT + 1, initializer=os.sched_setaffinity,
                             initargs=(0, get_heavy_cpus(cluster))) as executor):
        partitions = create_heavy_topic(cluster, 12)
        port = cluster.get_client_port(1)
        steady = run_light_client(experiment, cluster)
        start_time = time.monotonic()
        try:
            compressing_sender = executor.submit(
                repeat_request, port, encode_produce(partitions[0], small_batch), 0.005, stop_event)
            senders = [executor.submit(repeat_request, port, encode_produce(
                partitions[1 + index % (len(partitions) - 1)], batch), 0, stop_event)
                for index in range(HEAVY_CLIENT_COUNT)]
            shared = run_light_client(experiment, cluster)
        finally:
            stop_event.set()
        counts = [len(sender.result()) for sender in senders]
        duration_s = time.monotonic() - start_time
        latencies = sorted(compressing_sender.result())
    experiment.record_value("light client alone: p99, ms", steady.get_latency_ms())
    experiment.record_value("light client: p50, ms", shared.get_latency_ms(50))
    experiment.record_value("light client: p99, ms", shared.get_latency_ms(), ("<=", 10))
    experiment.record_value("light client with gzip: p99, ms",
                            1000 * latencies[len(latencies) * 99 // 100], ("<=", 10))
    experiment.record_value("heavy clients: batches/s", sum(counts) / duration_s)
    experiment.record_value("heavy clients: slowest / fastest", min(counts) / max(counts))


def measure_large_records(experiment: Experiment) -> None:
    """A light client beside 64 producers of 1 MB records."""
    measure_heavy_producers(experiment, encode_batch(os.urandom(1_000_000), 0))


def measure_compressed_batches(experiment: Experiment) -> None:
    """A light client beside 64 producers of 30 kB batches that decompress to 30 MB."""
    measure_heavy_producers(experiment, encode_batch(bytes(30_000_000), GZIP))


def measure_reconnection(experiment: Experiment) -> None:
    """15,000 clients connect to one node at once, with TLS and SCRAM."""
    def reconnect_clients() -> None:
        initial_cpu_s = read_cpu_seconds(cluster.list_pids()[0])
        start_time = time.monotonic()
        for pipe in pipes:
            pipe.send(True)
        client_count = sum(pipe.recv() for pipe in pipes)
        duration_s = time.monotonic() - start_time
        cpu_s = read_cpu_seconds(cluster.list_pids()[0]) - initial_cpu_s
        cpu_s -= duration_s * steady.busy_core_count / len(NODE_IDS)
        experiment.record_value("authenticated clients", client_count,
                                (">=", RECONNECTING_CLIENT_COUNT))
        experiment.record_value("seconds", duration_s)
        experiment.record_value("seconds / the node's extra CPU time", duration_s / cpu_s,
                                ("<=", 1.5))

    raise_descriptor_limit()
    with (experiment.start_vrlog_cluster(len(NODE_IDS), secure="true") as cluster,
          ExitStack() as cleanup):
        cpus = get_heavy_cpus(cluster)
        password = SecurityFiles(cluster.directory).password_file.read_bytes()
        pipes = [
            start_client_process(cleanup, connect_clients, index, cpu, cluster.get_client_port(1),
                                 len(range(index, RECONNECTING_CLIENT_COUNT, len(cpus))), password)
            for index, cpu in enumerate(cpus)]
        for pipe in pipes:
            pipe.recv()
        steady = run_light_client(experiment, cluster)
        burst = run_light_client(experiment, cluster, reconnect_clients)
    record_ratio(experiment, "connected client", steady.get_latency_ms(), burst.get_latency_ms())


def record_ratio(experiment: Experiment, name: str, steady_ms: float, disturbed_ms: float) -> None:
    experiment.record_value(f"{name}: steady p99, ms", steady_ms)
    experiment.record_value(f"{name}: p99 / steady", disturbed_ms / steady_ms, ("<=", 2))


def measure_drain_with_consumers(experiment: Experiment) -> None:
    """A drain under 400 tailing consumers of 900 kB records."""
    def run_loads(action: Callable[[], object] | None) -> list[Measurement]:
        loads = []
        loads.append(replace(experiment, case_name=f"{experiment.case_name}-heavy",
                             bench_cpus=get_heavy_cpus(cluster)).run_load(
            cluster, lambda: loads.append(run_light_client(experiment, cluster, action)),
            topic=HEAVY_TOPIC, rate=1, uniform_arrivals="true", record_size=900_000, producers=1,
            threads=1, consumers=400, consumer_threads=1))
        return loads

    def drain_node() -> None:
        cluster.run_admin("node", "drain", 1)
        time.sleep(experiment.duration_s)

    raise_descriptor_limit()
    with experiment.start_vrlog_cluster(len(NODE_IDS)) as cluster:
        cluster.create_topic(HEAVY_TOPIC, len(NODE_IDS))
        for name, steady_load, drain_load in zip(("other topic", "large records"), run_loads(None),
                                                 run_loads(drain_node)):
            steady, drain = (load.report["total"]["delivery_latency"]
                             for load in (steady_load, drain_load))
            record_ratio(experiment, f"delivery, {name}", steady["p99_ms"], drain["p99_ms"])
            experiment.record_value(f"delivery, {name}: max, ms", drain["max_ms"])
        experiment.record_value("peer disconnections", sum(
            len(cluster.read_log_events(node_id, "peer_disconnected")) for node_id in NODE_IDS),
            ("<=", 0))
