"""Failures of machines at peak traffic, as stock producers and consumer groups see them."""

import shutil
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, ExitStack, contextmanager, nullcontext
from dataclasses import dataclass
from pathlib import Path

from harness.faults.namespace_cluster import NamespaceCluster, run_namespace_cluster
from harness.faults.stock_load import (Client, StockLoad, find_group_id, list_latencies_ms,
                                       list_libraries)
from suite.experiment import PARTITION_COUNT, Experiment
from suite.processes import BenchmarkError, measure_seconds, poll_until
from suite.results import Target

NODE_COUNT = 6
# Three times the reference rate of 2,500 appends/s for each node. The libraries share it.
PEAK_RATE = 3 * 2500 * NODE_COUNT
PRODUCERS_PER_LIBRARY = 2
MEMBERS_PER_GROUP = 2
# A fault lasts this many times --duration: by default 60 s, which exceeds the session timeouts.
FAULT_DURATION_FACTOR = 6
# The JVMs compile for about 10 s, which would raise the steady p99 of every client.
WARMUP_FACTOR = 5
# It is no member of the control group.
DATA_NODE_ID = 4

JAVA_TIMEOUTS: dict[str, object] = {"request.timeout.ms": 2000,
                                    "socket.connection.setup.timeout.ms": 1000}
LIBRDKAFKA_TIMEOUTS: dict[str, object] = {"socket.timeout.ms": 2000,
                                          "socket.connection.setup.timeout.ms": 1000}

Fault = Callable[[NamespaceCluster, list[int]], AbstractContextManager[None]]
Preparation = Callable[[NamespaceCluster], AbstractContextManager[object]]


@dataclass
class FaultRun:
    cluster: NamespaceCluster
    loads: list[StockLoad]
    # The start of the steady phase, of the fault, and its end, as time.monotonic_ns().
    steady_time: int
    fault_time: int
    end_time: int = 0

    def list_roles(self) -> list[tuple[str, list[Client]]]:
        return [(f"{load.library.name} {role}", clients) for load in self.loads
                for role, clients in (("producers", load.producers), ("consumers", load.consumers))]


def start_clients(load: StockLoad, rate: int, node_ids: list[int]) -> None:
    """One group has its coordinator among node_ids, and one elsewhere if there is another node."""
    cluster, name = load.cluster, load.library.name
    cluster.create_topic(name, PARTITION_COUNT)
    for coordinator_ids in filter(None, (node_ids, list(set(cluster.node_ids) - set(node_ids)))):
        group_id = find_group_id(cluster, name, coordinator_ids)
        for _ in range(MEMBERS_PER_GROUP):
            load.start_consumer(group_id)
    for _ in range(PRODUCERS_PER_LIBRARY):
        load.start_producer(rate // PRODUCERS_PER_LIBRARY)


@contextmanager
def start_namespace_cluster(
        experiment: Experiment, node_count: int = NODE_COUNT,
        cluster_type: type[NamespaceCluster] = NamespaceCluster) -> Iterator[NamespaceCluster]:
    settings: dict[str, object] = dict(experiment.system.settings)
    is_secure = settings.pop("secure", "") == "true"
    with tempfile.TemporaryDirectory(dir=experiment.data_directory) as directory:
        try:
            with run_namespace_cluster(Path(directory), node_count, settings,
                                       experiment.system.binary, is_secure,
                                       cluster_type) as cluster:
                yield cluster
        except AssertionError as error:
            raise BenchmarkError(error) from error
        finally:
            for path in Path(directory).glob("**/*.log"):
                name = "-".join([experiment.case_name, *path.relative_to(directory).parts])
                shutil.copy(path, experiment.output_directory / name)


def run_steady_phase(experiment: Experiment, cluster: NamespaceCluster,
                     loads: list[StockLoad]) -> FaultRun:
    for load in loads:
        load.wait_until_active()
    time.sleep(WARMUP_FACTOR * experiment.warmup_s)
    steady_time = time.monotonic_ns()
    time.sleep(experiment.duration_s)
    return FaultRun(cluster, loads, steady_time, time.monotonic_ns())


@contextmanager
def run_stock_clients(experiment: Experiment, node_ids: list[int],
                      prepare_cluster: Preparation = nullcontext) -> Iterator[FaultRun]:
    """Yields after the steady phase. node_ids are the nodes that are going to fail."""
    with start_namespace_cluster(experiment) as cluster, ExitStack() as cleanup:
        cleanup.enter_context(prepare_cluster(cluster))
        loads = [cleanup.enter_context(StockLoad(cluster, library)) for library in list_libraries()]
        for load in loads:
            start_clients(load, PEAK_RATE // len(loads), node_ids)
        yield run_steady_phase(experiment, cluster, loads)


def finish_run(experiment: Experiment, run: FaultRun) -> None:
    """Lets the fault last, stops the producers and checks all records. Call it during the fault."""
    run.end_time = run.fault_time + FAULT_DURATION_FACTOR * experiment.duration_s * 10**9
    time.sleep(max(run.end_time - time.monotonic_ns(), 0) / 1e9)
    for load in run.loads:
        load.stop_producers()
    for load in run.loads:
        for event, name in (("failed", "errors"), ("assigned", "reassigned consumers")):
            experiment.record_value(f"{load.library.name}: {name}",
                                    len(load.list_events(event, run.fault_time)), ("<=", 0))
    for load in run.loads:
        load.check_records()


def measure_stall_ms(run: FaultRun, clients: list[Client]) -> float:
    return list_latencies_ms(clients, run.steady_time, run.end_time)[-1]


def record_stalls(experiment: Experiment, run: FaultRun, target: Target | None = None) -> None:
    for name, clients in run.list_roles():
        experiment.record_value(f"{name}: longest stall, ms", measure_stall_ms(run, clients),
                                target)


def measure_silence(experiment: Experiment, fault: Fault, node_ids: list[int]) -> None:
    with run_stock_clients(experiment, node_ids) as run, fault(run.cluster, node_ids):
        finish_run(experiment, run)
        record_stalls(experiment, run, ("<=", 2000))


def measure_power_off(experiment: Experiment) -> None:
    """Stock clients while one node of six has no power."""
    measure_silence(experiment, NamespaceCluster.power_off_nodes, [DATA_NODE_ID])


def measure_freeze(experiment: Experiment) -> None:
    """Stock clients while the node of the control primary is frozen."""
    measure_silence(experiment, NamespaceCluster.freeze_nodes, [1])


def measure_rack_isolation(experiment: Experiment) -> None:
    """Stock clients while the rack of the control primary is cut off."""
    measure_silence(experiment, NamespaceCluster.isolate_nodes, [1, DATA_NODE_ID])


def measure_client_timeouts(experiment: Experiment) -> None:
    """Clients that use only a frozen node, with the timeouts of docs/operating/silent-nodes.md."""
    with start_namespace_cluster(experiment) as cluster, ExitStack() as cleanup:
        for library in list_libraries():
            load = cleanup.enter_context(StockLoad(cluster, library))
            config = JAVA_TIMEOUTS if library.name == "java" else LIBRDKAFKA_TIMEOUTS
            cluster.create_topic(library.name, 1)
            node_ids = [cluster.get_primary(library.name)]
            load.start_producer(2500, config)
            load.start_consumer(find_group_id(cluster, library.name, node_ids), config)
            run = run_steady_phase(experiment, cluster, [load])
            with cluster.freeze_nodes(node_ids):
                finish_run(experiment, run)
                record_stalls(experiment, run)
            cluster.wait_until_recovered()


def measure_site_power_loss(experiment: Experiment) -> None:
    """Stock clients after all nodes had no power for 2 s."""
    def are_partitions_served() -> bool:
        topics = {load.library.name for load in run.loads}
        return PARTITION_COUNT * len(topics) == len({
            (replica["topic"], replica["partition"]) for node_id in node_ids
            for replica in run.cluster.call_node(node_id, "node.status").get("replicas", [])
            if replica["topic"] in topics and replica["role"] == "primary"})

    node_ids = list(range(1, NODE_COUNT + 1))
    with run_stock_clients(experiment, node_ids) as run:
        with run.cluster.power_off_nodes(node_ids):
            time.sleep(2)
        poll_until(are_partitions_served, "a primary of every partition")
        outage_ms = (time.monotonic_ns() - run.fault_time) / 1e6
        finish_run(experiment, run)
        experiment.record_value("outage of the last partition, ms", outage_ms)
        for name, clients in run.list_roles():
            experiment.record_value(f"{name}: longest stall beyond it, ms",
                                    measure_stall_ms(run, clients) - outage_ms, ("<=", 1000))


def wait_until_unused(cluster: NamespaceCluster, node_id: int) -> None:
    """Returns once the node has served no record to a client for 100 ms."""
    def is_unused() -> bool:
        sizes.append(cluster.count_client_bytes(node_id))
        return len(sizes) > 1 and sizes[-1] == sizes[-2]

    sizes: list[float] = []
    poll_until(is_unused, f"the clients to leave node {node_id}", 400)


def measure_drain(experiment: Experiment) -> None:
    """How soon stock clients leave a drained node."""
    def drain_node() -> None:
        run.cluster.run_admin("node", "drain", DATA_NODE_ID)
        wait_until_unused(run.cluster, DATA_NODE_ID)

    with run_stock_clients(experiment, [DATA_NODE_ID]) as run:
        experiment.record_value("until no client appends or reads there, ms",
                                1000 * measure_seconds(drain_node), ("<=", 2000))
        finish_run(experiment, run)
        record_stalls(experiment, run)
