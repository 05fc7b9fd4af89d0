"""The latency, throughput and resource use of a cluster under an append load."""

import math
import statistics
import time
from functools import partial

from suite.cluster import NODE_IDS, TOPIC, Cluster
from suite.experiment import (FLEET_LOAD, LARGE_BATCHES, MANY_CONNECTIONS, PARTITION_COUNT,
                              SKEWED_FLEET_LOAD, Experiment)
from suite.processes import measure_seconds
from suite.storage_cases import record_disturbance

RECORD_SIZE = 100
# A Kafka batch of one such record.
BATCH_SIZE = 170


def measure_latency(experiment: Experiment) -> None:
    """Append and consumer latency, and CPU, at 7,500 appends/s."""
    with experiment.start_cluster() as cluster:
        load = experiment.run_load(cluster, **SKEWED_FLEET_LOAD)
    for percentile in (50, 99):
        latency_ms = load.get_latency_ms(percentile)
        experiment.record_value(f"p{percentile}, ms", latency_ms)
        experiment.record_value(f"p{percentile} / roofline",
                                latency_ms / experiment.roofline.get_latency_ms(percentile),
                                ("<=", 1.5))
    experiment.record_value("consumer p99 / append p99",
                            load.get_latency_ms(99, "delivery_latency") / load.get_latency_ms(),
                            ("<=", 1.1))
    experiment.record_value("CPU per append, us", load.busy_core_count / load.rate * 1e6,
                            ("<=", 150))
    experiment.record_value("generator lateness p99, ms", load.get_latency_ms(99, "lateness"))


def measure_fan_out(experiment: Experiment) -> None:
    """Append latency at 7,500 appends/s while 1, 10 and 100 consumers tail every partition."""
    append_p99_ms = {}
    with experiment.start_cluster() as cluster:
        for count in (1, 10, 100):
            # With fewer threads, the consumers' p99 would be the generator's.
            thread_count = min(count, max(1, len(cluster.generator_cpus) // 2))
            load = experiment.run_load(cluster, **{**SKEWED_FLEET_LOAD, "consumers": count,
                                                   "consumer_threads": thread_count})
            append_p99_ms[count] = load.get_latency_ms()
            experiment.record_value(f"{count}: p50, ms", load.get_latency_ms(50))
            experiment.record_value(f"{count}: p99, ms", append_p99_ms[count])
            experiment.record_value(f"{count}: consumer p99, ms",
                                    load.get_latency_ms(99, "delivery_latency"))
            experiment.record_value(f"{count}: busy cores", load.busy_core_count)
        experiment.record_value("peak resident MiB", cluster.read_peak_resident_mib())
    experiment.record_value("p99 with 100 / p99 with 1", append_p99_ms[100] / append_p99_ms[1],
                            ("<=", 1.5))


def measure_batches(experiment: Experiment) -> None:
    """500 records a request. Either target suffices."""
    with experiment.start_cluster() as cluster:
        load = experiment.run_load(cluster, **LARGE_BATCHES)
    stored_rate = load.rate * RECORD_SIZE * len(NODE_IDS)
    experiment.record_value("appends/s", load.rate, (">=", 3_800_000))
    experiment.record_value("or % of disk bandwidth",
                            100 * stored_rate / experiment.roofline.disk_bytes_per_second,
                            (">=", 75))
    experiment.record_value("p99, ms", load.get_latency_ms())


def measure_core_counts(experiment: Experiment) -> None:
    """500 records a request on one node with 2, 4 and 8 cores, without a consumer."""
    rates = {}
    for count in (2, 4, 8):
        with experiment.start_cluster(cpus_per_node=count, node_count=1) as cluster:
            load = experiment.run_load(cluster, consumers=0, drain_timeout="10m", **LARGE_BATCHES)
        rates[count] = load.rate
        experiment.record_value(f"{count} cores: appends/s", load.rate)
        experiment.record_value(f"{count} cores: busy cores", load.busy_core_count)
    experiment.record_value("8 cores / 2 cores", rates[8] / rates[2], (">=", 3.2))


def measure_shards(experiment: Experiment) -> None:
    """Single-record capacity with 1, 2 and 4 shards and cores a node."""
    rates = {}
    for count in (1, 2, 4):
        with experiment.start_cluster(cpus_per_node=count, shard_count=count,
                                      frontend_count=0) as cluster:
            rates[count] = experiment.run_load(cluster, producers=504 * count,
                                               partitions_per_producer=1).rate
        experiment.record_value(f"shard_count={count}: appends/s", rates[count])
        if count > 1:
            experiment.record_value(f"shard_count={count}: % of linear",
                                    100 * rates[count] / count / rates[1], (">=", 80))


def measure_replay(experiment: Experiment) -> None:
    """Append latency while a consumer replays cold data."""
    with experiment.start_cluster() as cluster:
        experiment.store_cold_data(cluster)
        undisturbed = experiment.run_load(cluster, **FLEET_LOAD)
        load = experiment.run_load(cluster, replay_consumers=1, replay_rate="220MB", **FLEET_LOAD)
    replay_rate = load.report["total"]["replayed_bytes"] / load.report["duration_s"]
    experiment.record_value("MB/s", replay_rate / 1e6, (">=", 200))
    record_disturbance(experiment, load, undisturbed)


def measure_rebuild(experiment: Experiment) -> None:
    """Append latency while a wiped node is refilled."""
    node_id = NODE_IDS[-1]
    with experiment.start_vrlog_cluster() as cluster:
        size = experiment.store_cold_data(cluster)
        undisturbed = experiment.run_load(cluster, **FLEET_LOAD)
        cluster.wipe_node(node_id)
        load = experiment.run_load(cluster, partial(cluster.rebuild_node, node_id), **FLEET_LOAD)
    experiment.record_value("MB/s", size / load.report["duration_s"] / 1e6, (">=", 200))
    record_disturbance(experiment, load, undisturbed)


def offer_burst(experiment: Experiment, cluster: Cluster, base_rate: int,
                burst_rate: int) -> tuple[float, float]:
    """Offers burst_rate for a second. Returns the throughput during that second, and that until its
    backlog has cleared."""
    steady_s = 3
    schedule = f"{experiment.warmup_s + steady_s}s:{base_rate},1s:{burst_rate},1h:{base_rate}"
    load = experiment.run_load(cluster, partial(time.sleep, steady_s + 10), schedule=schedule,
                               uniform_arrivals="true", **MANY_CONNECTIONS)
    timeline = load.report["timeline"]
    points_per_second = 10
    start_index = end_index = steady_s * points_per_second
    completed_count = 0
    for point_count, point in enumerate(timeline[start_index:], start=1):
        completed_count += point["acknowledged_count"]
        end_index += 1
        # The appends of the last point may still be in flight.
        seconds_after_burst = (point_count - 1) / points_per_second - 1
        if completed_count >= burst_rate + base_rate * max(0, seconds_after_burst):
            break

    def get_typical_p99_ms(first_index: int) -> float:
        points = timeline[first_index:first_index + points_per_second]
        latencies = [point["append_latency"]["p99_ms"] or math.inf for point in points]
        return float(statistics.median(latencies or [math.inf]))

    experiment.record_value("p99 1 s after the backlog / p99 before",
                            get_typical_p99_ms(end_index + points_per_second)
                            / get_typical_p99_ms(start_index - points_per_second), ("<=", 2))
    experiment.record_value("max latency, ms", load.report["total"]["append_latency"]["max_ms"])
    experiment.record_value("peak resident MiB", cluster.read_peak_resident_mib())
    burst_points = timeline[start_index:start_index + points_per_second]
    return (sum(point["acknowledged_count"] for point in burst_points),
            completed_count * points_per_second / (end_index - start_index))


def measure_burst(experiment: Experiment) -> None:
    """A second at 20 times 7,500 appends/s."""
    with experiment.start_cluster() as cluster:
        offer_burst(experiment, cluster, FLEET_LOAD["rate"], 20 * FLEET_LOAD["rate"])


def measure_overload(experiment: Experiment) -> None:
    """A second at 3 times the single-record capacity."""
    with experiment.start_cluster() as cluster:
        capacity = int(experiment.run_load(cluster, **MANY_CONNECTIONS).rate)
        initial_rate, rate = offer_burst(experiment, cluster, capacity // 10, 3 * capacity)
    experiment.record_value("throughput, % of capacity", 100 * rate / capacity, (">=", 90))
    experiment.record_value("the same during the burst", 100 * initial_rate / capacity)


def measure_memory(experiment: Experiment) -> None:
    """Resident memory with 9 replicas, 200 connections and 2,500 appends/s led by each node."""
    with experiment.start_cluster(9) as cluster:
        experiment.run_load(cluster, producers=200, **FLEET_LOAD)
        experiment.record_value("peak resident MiB", cluster.read_peak_resident_mib(), ("<=", 128))


def measure_disk_space(experiment: Experiment) -> None:
    """Growth of a data directory for single-record batches."""
    with experiment.start_cluster() as cluster:
        cluster.stop_nodes()
        initial_size = cluster.read_allocated_bytes(1)
        cluster.start_nodes()
        load = experiment.run_load(cluster, **MANY_CONNECTIONS)
        cluster.stop_nodes()
        growth = cluster.read_allocated_bytes(1) - initial_size
    record_count = load.report["check"]["acknowledged_count"]
    for name, size, max_ratio in (("batch", BATCH_SIZE, 1.1), ("record", RECORD_SIZE, 1.15)):
        experiment.record_value(f"allocated bytes / {name} bytes", growth / record_count / size,
                                ("<=", max_ratio))


def measure_record_sizes(experiment: Experiment) -> None:
    """Single-record throughput from 20 B to 1 MB."""
    for size in (20, 1000, 30_000, 1_000_000):
        with experiment.start_cluster() as cluster:
            load = experiment.run_load(cluster, record_size=size, partitions_per_producer=1,
                                       producers=1008 if size <= 1000 else PARTITION_COUNT)
        experiment.record_value(f"{size:,} B: MB/s", load.rate * size / 1e6)


def measure_partition_counts(experiment: Experiment) -> None:
    """Topic creation, uneven traffic, restart and rebuild with 1 to 10,000 partitions."""
    for count in (1, 100, 1000, 10_000):
        with experiment.start_vrlog_cluster(0) as cluster:
            experiment.record_value(f"{count:,}: creation, s",
                                    measure_seconds(partial(cluster.create_topic, TOPIC, count)))
            # The checkpoints of many groups reach their full cost after one lap of the WAL.
            seconds = max(experiment.duration_s, min(count / 50, 40))
            load = experiment.run_load(cluster, partial(time.sleep, seconds), keys=100_000,
                                       record_size="20:20,100:75,4KiB:5", **FLEET_LOAD)
            experiment.record_value(f"{count:,}: p50, ms", load.get_latency_ms(50))
            experiment.record_value(f"{count:,}: p99, ms", load.get_latency_ms())
            experiment.record_value(f"{count:,}: consumer p99, ms",
                                    load.get_latency_ms(99, "delivery_latency"))
            experiment.record_value(f"{count:,}: peak resident MiB",
                                    cluster.read_peak_resident_mib())
            cluster.stop_nodes()
            experiment.record_value(f"{count:,}: restart, s", measure_seconds(cluster.start_nodes))
            cluster.wipe_node(NODE_IDS[-1])
            experiment.record_value(f"{count:,}: rebuild, s",
                                    measure_seconds(partial(cluster.rebuild_node, NODE_IDS[-1])))
