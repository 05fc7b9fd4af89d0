"""Slow machines at peak traffic, as stock producers and consumer groups see them."""

import shutil
import time
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, ExitStack, contextmanager, nullcontext

from harness.faults import gray_failures
from harness.faults.loop_disk import LoopDisk
from harness.faults.namespace_cluster import NamespaceCluster
from harness.faults.stock_load import Client, list_latencies_ms
from suite.experiment import Experiment
from suite.processes import capture_output
from suite.stock_faults import (DATA_NODE_ID, Preparation, finish_run, measure_stall_ms,
                                run_stock_clients)

REACTION_TIME_NS = 3 * 10**9

NodeFault = Callable[[NamespaceCluster, int], AbstractContextManager[None]]


def measure_p99_ms(clients: list[Client], start_ns: int, end_ns: int) -> float:
    latencies = list_latencies_ms(clients, start_ns, end_ns)
    return latencies[len(latencies) * 99 // 100]


def measure_slow_nodes(experiment: Experiment, fault: NodeFault, node_ids: list[int],
                       prepare_cluster: Preparation = nullcontext) -> None:
    with run_stock_clients(experiment, node_ids, prepare_cluster) as run, ExitStack() as faults:
        steady_end_time = run.fault_time
        for node_id in node_ids:
            faults.enter_context(fault(run.cluster, node_id))
        run.fault_time = time.monotonic_ns()
        finish_run(experiment, run)
        for name, clients in run.list_roles():
            steady_ms = measure_p99_ms(clients, run.steady_time, steady_end_time)
            fault_ms = measure_p99_ms(clients, run.fault_time + REACTION_TIME_NS, run.end_time)
            experiment.record_value(f"{name}: steady p99, ms", steady_ms)
            experiment.record_value(f"{name}: p99 from 3 s on / steady p99", fault_ms / steady_ms,
                                    ("<=", 2))
            experiment.record_value(f"{name}: longest stall, ms", measure_stall_ms(run, clients))


def measure_limited_link(experiment: Experiment) -> None:
    """Stock clients while the link of one node of six is limited to 10 Mbit/s."""
    measure_slow_nodes(experiment, gray_failures.limit_link, [DATA_NODE_ID])


def measure_delayed_rack(experiment: Experiment) -> None:
    """Stock clients while round trips to the rack of the control primary take 100 ms."""
    measure_slow_nodes(experiment, gray_failures.delay_packets, [1, DATA_NODE_ID])


def measure_packet_loss(experiment: Experiment) -> None:
    """Stock clients while one node loses a tenth of its packets."""
    measure_slow_nodes(experiment, gray_failures.drop_packets, [DATA_NODE_ID])


def measure_limited_processor(experiment: Experiment) -> None:
    """Stock clients while the node of the control primary runs for 5 ms of every 100."""
    measure_slow_nodes(experiment, gray_failures.limit_processor, [1])


def measure_limited_disk(experiment: Experiment) -> None:
    """Stock clients while the disk of one node accepts writes 30 times a second."""
    @contextmanager
    def move_to_loop_disk(cluster: NamespaceCluster) -> Iterator[None]:
        cluster.run_dev("kill", DATA_NODE_ID)
        shutil.rmtree(cluster.get_data_directory(DATA_NODE_ID))
        disk = disks[DATA_NODE_ID] = LoopDisk(cluster.get_data_directory(DATA_NODE_ID), 4 << 30)
        disk.mount()
        try:
            cluster.start_node(DATA_NODE_ID)
            cluster.wait_until_recovered()
            yield
        finally:
            capture_output("umount", "--lazy", disk.mount_point)

    disks: dict[int, LoopDisk] = {}
    measure_slow_nodes(experiment, lambda _, node_id: gray_failures.limit_disk(disks[node_id]),
                       [DATA_NODE_ID], move_to_loop_disk)
