"""A roll by stop and start in which each node returns with a new IP address."""

import time
from contextlib import ExitStack
from dataclasses import replace

from harness.faults.pod_cluster import PodCluster
from harness.faults.stock_load import StockLoad, find_group_id, list_latencies_ms, list_libraries
from suite.experiment import Experiment
from suite.stock_faults import run_steady_phase, start_namespace_cluster

NODE_COUNT = 3
PARTITION_COUNT = 12
PRODUCER_RATE = 500
DOWNTIME_S = 2
STALL_TARGET_MS = 200
# Of the topic whose producer has no idempotence.
PLAIN_SUFFIX = "-plain"


def start_clients(load: StockLoad) -> None:
    cluster, name = load.cluster, load.library.name
    cluster.create_topic(name, PARTITION_COUNT)
    group_id = find_group_id(cluster, name, cluster.node_ids)
    for _ in range(1 if name.endswith(PLAIN_SUFFIX) else 2):
        load.start_consumer(group_id)
    load.start_producer(PRODUCER_RATE,
                        {"enable.idempotence": str(not name.endswith(PLAIN_SUFFIX)).lower()})


def measure_pod_roll(experiment: Experiment) -> None:
    """Stock clients while each node of three restarts with a new address, paced by readiness."""
    with (start_namespace_cluster(experiment, NODE_COUNT, PodCluster) as cluster,
          ExitStack() as cleanup):
        assert isinstance(cluster, PodCluster)
        loads = [cleanup.enter_context(StockLoad(cluster, replace(library, name=name)))
                 for library in list_libraries()
                 for name in (library.name, library.name + PLAIN_SUFFIX)]
        for load in loads:
            start_clients(load)
        run = run_steady_phase(experiment, cluster, loads)
        for node_id in reversed(cluster.node_ids):
            with cluster.replace_pod(node_id):
                time.sleep(DOWNTIME_S)
            cluster.wait_until_ready(node_id)
        experiment.record_value("roll, s", (time.monotonic_ns() - run.fault_time) / 1e9)
        time.sleep(experiment.duration_s)
        end_time = time.monotonic_ns()
        for load in loads:
            load.stop_producers()
        for load in loads:
            name = load.library.name
            # Without idempotence, a client's own retries can change the order.
            load.check_records(is_order_checked=not name.endswith(PLAIN_SUFFIX))
            for event, label in (("failed", "errors"), ("assigned", "reassigned consumers")):
                experiment.record_value(f"{name}: {label}",
                                        len(load.list_events(event, run.fault_time)), ("<=", 0))
            for role, clients in (("producer", load.producers), ("consumers", load.consumers)):
                experiment.record_value(f"{name} {role}: longest stall, ms",
                                        list_latencies_ms(clients, run.fault_time, end_time)[-1],
                                        ("<=", STALL_TARGET_MS))
