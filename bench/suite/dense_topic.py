"""Four nodes with 10,000 replicas each, all of one topic with uneven traffic."""

from collections.abc import Callable, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass, replace
from functools import partial
from typing import Any

from suite.cluster import Cluster, VrlogCluster
from suite.dense_nodes import restart_node
from suite.disruption_cases import SHORT_RECOVERY_S, copy_binary, run_events, upgrade_nodes
from suite.experiment import Experiment, Measurement
from suite.mock_cluster import MockCluster
from suite.processes import capture_output
from suite.server_metrics import MetricsMeter

Flags = Mapping[str, Any]

NODE_COUNT = 4
PARTITION_COUNT = 13_400
WARMUP_FACTOR = 10
# Restores two defaults of librdkafka that the generator changes.
STOCK_CLIENT: Flags = {"driver": "rdkafka",
                       "property": ["linger.ms=", "statistics.interval.ms="]}
# The generator's own client has no linger, and merges only the backlog of one partition.
NATIVE_CLIENT: Flags = {"driver": "kafka", "metadata_max_age": "5m", "max_batch": 500}
LOAD: Flags = {"rate": 40_000, "producers": 4, "threads": 2, "consumer_threads": 1,
               "keys": 100_000, "zipf": 1.4, "record_size": "20:20,100:75,4KiB:5"}
CHANGING_RATE = {"rate": [], "schedule": "5s:30000,3s:60000"}
# librdkafka visits every partition for each request. It cannot send LOAD even to mock brokers.
STOCK_RATE = {"rate": 1000, "schedule": [], "producers": 2}


@dataclass(frozen=True)
class StockExperiment(Experiment):
    """Measures librdkafka, which adds STOCK_RATE to a load of NATIVE_CLIENT and tails both."""

    def run_load(self, cluster: Cluster, action: Callable[[], object] | None = None, /,
                 **flags: object) -> Measurement:
        paths = [cluster.directory / f"{name}.history" for name in ("native", "stock", "read")]
        loads: list[Measurement] = []

        def run_stock_clients() -> None:
            loads.append(Experiment.run_load(self, cluster, action, history=paths[1],
                                             no_verify="true", **{**flags, **STOCK_RATE}))

        Experiment.run_load(
            replace(self, case_name=f"{self.case_name}-native", warmup_s=0), cluster,
            run_stock_clients, history=paths[0], no_verify="true", consumers=0, **NATIVE_CLIENT,
            **{name: flags[name] for name in (*LOAD, *CHANGING_RATE) if name in flags})
        capture_output(*self.make_bench_command(cluster, "read", history=paths[2],
                                                no_verify="true"))
        capture_output(self.bench_binary, "check", *paths)
        return loads[0]


def record_window(experiment: Experiment, summary: Any, limits: Mapping[str, float],
                  prefix: str = "") -> None:
    """summary is a window of a report. limits holds the targets by row name."""
    values = {
        **{f"{role}{label}, ms": summary[metric][key]
           for role, metric in (("", "append_latency"), ("consumer ", "delivery_latency"))
           for label, key in (("p50", "p50_ms"), ("p99", "p99_ms"), ("p99.9", "p999_ms"))},
        "longest stall, ms": summary["longest_stall_ms"],
        "longest consumer stall, ms": summary["longest_consumer_stall_ms"],
        "errors": summary["error_count"]}
    for name, value in values.items():
        if value is not None:
            experiment.record_value(prefix + name, value,
                                    ("<=", limits[name]) if name in limits else None)


def prepare_experiment(experiment: Experiment, client: Flags) -> Experiment:
    """Returns the experiment that measures client, after the full warm-up."""
    extended = replace(experiment, warmup_s=WARMUP_FACTOR * experiment.warmup_s)
    return StockExperiment(**vars(extended)) if client == STOCK_CLIENT else extended


@contextmanager
def start_dense_cluster(experiment: Experiment) -> Iterator[VrlogCluster]:
    """With fewer racks than nodes, the nodes would have unequal numbers of replicas."""
    with experiment.start_vrlog_cluster(PARTITION_COUNT, node_count=NODE_COUNT,
                                        racks=NODE_COUNT) as cluster:
        yield cluster


def measure_steady_load(experiment: Experiment, client: Flags = STOCK_CLIENT) -> None:
    """40,000 uneven records/s to one topic of 13,400 partitions on four nodes."""
    with start_dense_cluster(experiment) as cluster:
        meter = MetricsMeter(cluster)
        load = prepare_experiment(experiment, client).run_load(cluster, **LOAD, **client)
        delta = meter.measure_delta()
        resident_mib = cluster.read_peak_resident_mib()
    record_window(experiment, load.report["total"],
                  {"p99, ms": 17, "p99.9, ms": 21, "longest stall, ms": 50})
    experiment.record_value("generator's lateness p99.9, ms",
                            load.report["total"]["lateness"]["p999_ms"])
    experiment.record_value("busy cores of a node", load.busy_core_count / NODE_COUNT)
    experiment.record_value("peak resident MiB", resident_mib)
    delta.record_histograms(experiment, "with the warm-up: ")
    delta.record_rates(experiment, "with the warm-up: ")


def measure_mock_brokers(experiment: Experiment) -> None:
    """The librdkafka producers of dense-topic against mock brokers."""
    mock = replace(experiment, system=replace(experiment.system, cluster_class=MockCluster))
    with mock.start_cluster(PARTITION_COUNT, node_count=NODE_COUNT) as cluster:
        load = mock.run_load(cluster, consumers=0, no_verify="true",
                             **{**LOAD, **STOCK_CLIENT, **STOCK_RATE})
    record_window(experiment, load.report["total"], {})


def run_node_events(experiment: Experiment, cluster: VrlogCluster, client: Flags,
                    actions: Mapping[int, Callable[[int], object]], **flags: Any) -> Any:
    """Calls each action with its key, which is a node ID, and returns the load's report."""
    partitions = cluster.list_partitions()
    return run_events(
        prepare_experiment(experiment, client), cluster,
        {f"node {node_id}": partial(action, node_id) for node_id, action in actions.items()},
        SHORT_RECOVERY_S,
        event_fields={f"node {node_id}": {"partitions": [
            index for index, partition in enumerate(partitions)
            if node_id in partition["replicas"]]} for node_id in actions},
        **{**LOAD, **client, **flags})


def record_events(experiment: Experiment, report: Any, max_stall_ms: int) -> None:
    steady_ms = report["steady"]["append_latency"]["p999_ms"]
    record_window(experiment, report["affected"], {
        "p99.9, ms": max(2 * steady_ms, steady_ms + 5), "longest stall, ms": max_stall_ms})
    experiment.record_value("steady p99.9, ms", steady_ms)
    experiment.record_value("longest event, s",
                            max(event["end_s"] - event["start_s"] for event in report["events"]))


def measure_upgrades(experiment: Experiment, client: Flags = STOCK_CLIENT) -> None:
    """The load of dense-topic while two nodes are upgraded in place."""
    binary = copy_binary(experiment)
    with start_dense_cluster(experiment) as cluster:
        upgrade = partial(upgrade_nodes, binary, cluster)
        report = run_node_events(experiment, cluster, client, {2: upgrade, 4: upgrade})
    record_events(experiment, report, 50)


def measure_restarts(experiment: Experiment, client: Flags = STOCK_CLIENT) -> None:
    """The load of dense-topic while two nodes are stopped and started."""
    with start_dense_cluster(experiment) as cluster:
        restart = partial(restart_node, cluster, PARTITION_COUNT, "stop")
        report = run_node_events(experiment, cluster, client, {2: restart, 4: restart})
    record_events(experiment, report, 200)


def measure_mixed_events(experiment: Experiment, client: Flags = STOCK_CLIENT) -> None:
    """An upgrade and a restart beside changing rates and a replay of 13,400 partitions."""
    binary = copy_binary(experiment)
    with start_dense_cluster(experiment) as cluster, ThreadPoolExecutor(1) as executor:
        def upgrade_beside_replay(node_id: int) -> None:
            replay = executor.submit(capture_output, *experiment.make_bench_command(
                cluster, "read", **client))
            upgrade_nodes(binary, cluster, node_id)
            replay.result()

        report = run_node_events(experiment, cluster, client, {
            2: upgrade_beside_replay, 4: partial(restart_node, cluster, PARTITION_COUNT, "stop")},
            **CHANGING_RATE)
    record_window(experiment, report["total"], {"p99.9, ms": 50, "longest stall, ms": 200})


def use_native_client(measure: Callable[[Experiment, Flags], None]) -> Callable[[Experiment], None]:
    """Returns the case with NATIVE_CLIENT, which shows the nodes' share of its figures."""
    def measure_natively(experiment: Experiment) -> None:
        measure(experiment, NATIVE_CLIENT)

    measure_natively.__doc__ = "The same through the generator's own client."
    return measure_natively
