"""The append path with TLS and SCRAM, five replicas, 1 MB records and stock clients.

Every load has skewed keys and a checked history.
"""

import statistics
from dataclasses import replace

from harness.faults.stock_load import StockLoad, list_latencies_ms, list_libraries
from suite.cluster import TOPIC, Cluster
from suite.experiment import FLEET_LOAD, PARTITION_COUNT, SKEWED_FLEET_LOAD, SKEWED_KEYS, Experiment
from suite.stock_faults import run_steady_phase, start_namespace_cluster

LARGE_RECORD_SIZE = 1_000_000
# A small part of the capacity, so that the latency contains little queueing.
LARGE_RECORDS_PER_SECOND = 50


def record_append_path(experiment: Experiment, cluster: Cluster, name: str) -> dict[str, float]:
    """Measures 7,500 appends/s, and closed loops of single records and of batches."""
    light = experiment.run_load(cluster, **SKEWED_FLEET_LOAD)
    single = experiment.run_load(cluster, producers=1008 // len(cluster.node_ids), **SKEWED_KEYS)
    batched = experiment.run_load(cluster, producers=PARTITION_COUNT, batch=500, **SKEWED_KEYS)
    values = {"p50, ms": light.get_latency_ms(50),
              "p99, ms": light.get_latency_ms(),
              "CPU per append, us": light.busy_core_count / light.rate * 1e6,
              "single records/s": single.rate,
              "batched records/s": batched.rate}
    for metric, value in values.items():
        experiment.record_value(f"{name}: {metric}", value)
    return values


def record_ratios(experiment: Experiment, values: dict[str, float],
                  reference: dict[str, float]) -> None:
    for metric, value in values.items():
        experiment.record_value(f"ratio: {metric}", value / reference[metric])


def measure_security(experiment: Experiment) -> None:
    """Latency and throughput with TLS and SCRAM, against plaintext."""
    with experiment.start_cluster() as cluster:
        plaintext = record_append_path(experiment, cluster, "plaintext")
    with experiment.start_cluster(secure="true") as cluster:
        record_ratios(experiment, record_append_path(experiment, cluster, "secure"), plaintext)


def measure_five_replicas(experiment: Experiment) -> None:
    """Latency and throughput with five replicas on five nodes, against three on three."""
    values = {}
    for count in (3, 5):
        with experiment.start_vrlog_cluster(0, node_count=count) as cluster:
            cluster.run_admin("topic", "create", TOPIC, "--partitions", PARTITION_COUNT,
                              "--replicas", count)
            values[count] = record_append_path(experiment, cluster, f"{count} replicas")
    record_ratios(experiment, values[5], values[3])


def measure_megabyte_records(experiment: Experiment) -> None:
    """Latency of 1 MB records at 50 appends/s, and their throughput in a closed loop."""
    flags = {"record_size": LARGE_RECORD_SIZE, "producers": PARTITION_COUNT, **SKEWED_KEYS}
    with experiment.start_cluster() as cluster:
        light = experiment.run_load(cluster, rate=LARGE_RECORDS_PER_SECOND, **flags)
        load = experiment.run_load(cluster, in_flight=2, **flags)
    experiment.record_value("p50, ms", light.get_latency_ms(50))
    experiment.record_value("p99, ms", light.get_latency_ms())
    experiment.record_value("consumer p99, ms", light.get_latency_ms(99, "delivery_latency"))
    bytes_per_second = load.rate * LARGE_RECORD_SIZE
    experiment.record_value("MB/s", bytes_per_second / 1e6)
    experiment.record_value("% of disk bandwidth", 100 * bytes_per_second * len(cluster.node_ids)
                            / experiment.roofline.disk_bytes_per_second, (">=", 75))


def measure_client_latency(experiment: Experiment) -> None:
    """Latency through each stock client library at 7,500 appends/s, without linger."""
    # These nodes may use every CPU. The shard count is that of the other cases' nodes.
    settings = {"shard_count": "1", **experiment.system.settings}
    experiment = replace(experiment, system=replace(experiment.system, settings=settings))
    for library in list_libraries():
        with (start_namespace_cluster(experiment, 3) as cluster,
              StockLoad(cluster, library) as load):
            cluster.create_topic(library.name, PARTITION_COUNT)
            load.start_consumer(library.name)
            load.start_producer(FLEET_LOAD["rate"], {"linger.ms": 0})
            run = run_steady_phase(experiment, cluster, [load])
            load.stop_producers()
            load.check_records()
            experiment.record_value(f"{library.name}: errors", len(load.list_events("failed")),
                                    ("<=", 0))
            for role, clients in run.list_roles():
                percentiles = statistics.quantiles(
                    list_latencies_ms(clients, run.steady_time, run.fault_time), n=100)
                for percentile in (50, 99):
                    experiment.record_value(f"{role}: p{percentile}, ms",
                                            percentiles[percentile - 1])
