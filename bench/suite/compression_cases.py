"""Cases about compressed segments. Each compares them with the last format that writes none."""

import json
import time
from collections.abc import Iterator
from contextlib import contextmanager
from functools import partial

from suite.cluster import NODE_IDS, TOPIC, VrlogCluster
from suite.experiment import (FLEET_LOAD, LARGE_BATCHES, MANY_CONNECTIONS, PARTITION_COUNT,
                              Experiment)
from suite.processes import BenchmarkError, capture_output

UNCOMPRESSED_FORMAT = 5
LABELS = {False: "uncompressed", True: "compressed"}
KEY_SIZE = 8


@contextmanager
def start_cluster(experiment: Experiment, is_compressed: bool) -> Iterator[VrlogCluster]:
    with experiment.start_vrlog_cluster(0) as cluster:
        if not is_compressed:
            cluster.run_admin("upgrade", "revert", "--format-version", UNCOMPRESSED_FORMAT)
        cluster.create_topic(TOPIC, PARTITION_COUNT)
        yield cluster


def measure_compression(experiment: Experiment) -> None:
    """Stored bytes for each value byte of telemetry with skewed keys, one record a request."""
    for payload in ("json", "binary"):
        with start_cluster(experiment, True) as cluster:
            load = experiment.run_load(cluster, payload=payload, keys=100_000, zipf=0.99,
                                       rate=100_000, **MANY_CONNECTIONS)
            cluster.stop_nodes()
            paths = cluster.get_data_directory(1).glob("*/*/segments/*")
            stored_size = sum(path.stat().st_blocks * 512 for path in paths)
        total = load.report["total"]
        value_size = total["read_bytes"] / total["read_count"] - KEY_SIZE
        experiment.record_value(f"{payload}: mean value size", value_size)
        experiment.record_value(
            f"{payload}: stored bytes / value bytes",
            stored_size / load.report["check"]["acknowledged_count"] / value_size,
            ("<=", 0.35) if payload == "json" else None)


def measure_compressed_batches(experiment: Experiment) -> None:
    """500 records a request, of JSON telemetry and of incompressible bytes."""
    for payload in ("json", "random"):
        rates = {}
        for is_compressed in LABELS:
            with start_cluster(experiment, is_compressed) as cluster:
                rates[is_compressed] = experiment.run_load(cluster, payload=payload,
                                                           **LARGE_BATCHES).rate
        is_json = payload == "json"
        experiment.record_value(f"{payload}: appends/s", rates[True],
                                (">=", 4_600_000) if is_json else None)
        experiment.record_value(f"{payload}: compressed / uncompressed",
                                rates[True] / rates[False], None if is_json else (">=", 1))


def measure_cold_replay(experiment: Experiment, cluster: VrlogCluster, record_count: int) -> float:
    cluster.restart_with_cold_cache()
    command = experiment.make_bench_command(
        cluster, "read", consumer_threads=min(8, len(cluster.generator_cpus)))
    start_time = time.monotonic()
    read_count = json.loads(capture_output(*command))["check"]["read_count"]
    if read_count != record_count:
        raise BenchmarkError(f"read_count={read_count} differs from the {record_count} appends")
    return record_count / (time.monotonic() - start_time)


def measure_compressed_rebuild(experiment: Experiment) -> None:
    """Cold replay of JSON telemetry, and its rebuild beside appends, in records a second."""
    replay_rates, rebuild_rates = {}, {}
    for is_compressed, label in LABELS.items():
        with start_cluster(experiment, is_compressed) as cluster:
            fill = experiment.run_load(cluster, payload="json", rate=1_000_000, drain_timeout="10m",
                                       uniform_arrivals="true", **{**LARGE_BATCHES, "batch": 100})
            record_count = fill.report["check"]["acknowledged_count"]
            replay_rates[is_compressed] = measure_cold_replay(experiment, cluster, record_count)
            cluster.wipe_node(NODE_IDS[-1])
            load = experiment.run_load(cluster, partial(cluster.rebuild_node, NODE_IDS[-1]),
                                       payload="json", **FLEET_LOAD)
            cluster.run_admin("cluster", "verify")
        rebuild_rates[is_compressed] = record_count / load.report["duration_s"]
        experiment.record_value(f"{label}: replayed records/s", replay_rates[is_compressed])
        experiment.record_value(f"{label}: rebuilt records/s", rebuild_rates[is_compressed])
        experiment.record_value(f"{label}: append p99, ms", load.get_latency_ms(), ("<=", 10))
    for name, rates, target in (("replay", replay_rates, 1), ("rebuild", rebuild_rates, 2.5)):
        experiment.record_value(f"{name}: compressed / uncompressed", rates[True] / rates[False],
                                (">=", target))
