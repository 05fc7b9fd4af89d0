"""The latency of single requests to an otherwise idle node."""

import random
import socket
import statistics
import time
from typing import Any

from kafka.protocol.fetch import FetchRequest
from kafka.protocol.metadata import MetadataRequest
from kafka.protocol.offset import OffsetRequest
from kafka.record import MemoryRecords

from suite.cluster import TOPIC, VrlogCluster
from suite.connections import open_connection, read_response
from suite.experiment import Experiment
from suite.metadata_clients import encode_request
from suite.processes import BenchmarkError
from suite.results import Target

SEEK_COUNT = 300
METADATA_REQUEST_COUNT = 100
LATEST_TIMESTAMP = -1


def time_request(connection: socket.socket, request: Any, latencies_ms: list[float]) -> bytes:
    """Returns the body of the response, and appends its latency to latencies_ms."""
    frame = encode_request(request.API_KEY, request.API_VERSION, request.encode())
    start_time = time.monotonic()
    connection.sendall(frame)
    response = read_response(connection)
    latencies_ms.append(1000 * (time.monotonic() - start_time))
    return response[4:]


def query_partition(connection: socket.socket, request: Any, latencies_ms: list[float]) -> Any:
    """Returns the last field of the only partition in the response."""
    response = request.RESPONSE_TYPE.decode(time_request(connection, request, latencies_ms))
    _, error, *_, value = response.topics[0][1][0]
    if error:
        raise BenchmarkError(f"{request} failed with error={error}")
    return value


def record_latencies(experiment: Experiment, name: str, latencies_ms: list[float],
                     target: Target | None = None) -> None:
    percentiles = statistics.quantiles(latencies_ms, n=100, method="inclusive")
    experiment.record_value(f"{name}: p50, ms", percentiles[49])
    experiment.record_value(f"{name}: p99, ms", percentiles[98], target)


def seek_record(connection: socket.socket, index: int, offset: int,
                latencies_ms: dict[str, list[float]]) -> None:
    """Fetches the record at offset, and then looks up its timestamp."""
    request = FetchRequest[4](-1, 5000, 1, 1, 0, [(TOPIC, [(index, offset, 1)])])
    batch = MemoryRecords(query_partition(connection, request, latencies_ms["offset"])).next_batch()
    timestamps = {record.offset: record.timestamp for record in batch or ()}
    if offset not in timestamps:
        raise BenchmarkError(f"a fetch of partition={index} did not return offset={offset}")
    request = OffsetRequest[1](-1, [(TOPIC, [(index, timestamps[offset])])])
    if not 0 <= (result := query_partition(connection, request, latencies_ms["time"])) <= offset:
        raise BenchmarkError(f"the timestamp of offset={offset} was found at offset={result}")


def record_seeks(experiment: Experiment, cluster: VrlogCluster) -> None:
    """Seeks twice to the same random offsets in the partitions that one node leads."""
    partitions = cluster.list_partitions()
    node_id = partitions[0]["leader"]
    indexes = [partition["partition"] for partition in partitions if partition["leader"] == node_id]
    with open_connection(cluster.get_client_port(node_id)) as connection:
        end_offsets = {index: query_partition(
            connection, OffsetRequest[1](-1, [(TOPIC, [(index, LATEST_TIMESTAMP)])]), [])
            for index in indexes}
        targets = [(index, random.randrange(end_offsets[index]))
                   for index in random.choices(indexes, k=SEEK_COUNT)]
        for is_warm in (False, True):
            latencies_ms: dict[str, list[float]] = {"offset": [], "time": []}
            for index, offset in targets:
                seek_record(connection, index, offset, latencies_ms)
            if not is_warm:
                record_latencies(experiment, "first seek by offset", latencies_ms["offset"])
    for kind, latencies in latencies_ms.items():
        record_latencies(experiment, f"warm seek by {kind}", latencies, ("<=", 5))


def measure_seek(experiment: Experiment) -> None:
    """Seeks by offset and by time in segments of the default size, after a cold start."""
    with experiment.start_vrlog_cluster(1) as cluster:
        experiment.run_load(cluster, rate=100_000, batch=10, record_size=1000, producers=24)
        cluster.restart_with_cold_cache()
        record_seeks(experiment, cluster)


def measure_metadata(experiment: Experiment) -> None:
    """Metadata for one topic of 1 to 10,000 partitions."""
    with experiment.start_vrlog_cluster(0) as cluster:
        for count in (1, 100, 10_000):
            cluster.create_topic(f"{TOPIC}-{count}", count)
            request = MetadataRequest[1]([f"{TOPIC}-{count}"])
            latencies_ms: list[float] = []
            with open_connection(cluster.get_client_port(1)) as connection:
                responses = {time_request(connection, request, latencies_ms)
                             for _ in range(METADATA_REQUEST_COUNT)}
            if any(len(request.RESPONSE_TYPE.decode(response).topics[0][-1]) != count
                   for response in responses):
                raise BenchmarkError(f"a Metadata response lacks some of {count} partitions")
            experiment.record_value(f"{count:,}: first request, ms", latencies_ms[0])
            record_latencies(experiment, f"{count:,}", latencies_ms)
        # A drain of 10,000 primaries would take longer than the measurement.
        cluster.run_dev(cluster.generator_cpus, "kill", *cluster.node_ids)
