"""Stock clients leave a silent or drained node long before their own timeouts would move them."""

import contextlib
import signal
import time

import pytest

from harness.commands import wait_until
from harness.faults.namespace_cluster import run_namespace_cluster
from harness.faults.stock_load import StockLoad, find_group_id, list_latencies_ms, list_libraries

# Java waits 30 s for a silent node, and librdkafka 60 s.
MAX_STALL_MS = 20_000


@pytest.fixture
def start_loads(tmp_path):
    def start(node_count=3, is_secure=False):
        cluster = cleanup.enter_context(
            run_namespace_cluster(tmp_path, node_count, {"profile": "small"}, is_secure=is_secure))
        loads = [cleanup.enter_context(StockLoad(cluster, library)) for library in list_libraries()]
        for load in loads:
            cluster.create_topic(load.library.name, 2 * node_count, node_count)
            load.start_producer(500)
            load.start_consumer(find_group_id(cluster, load.library.name, [1]))
        for load in loads:
            load.wait_until_active()
        # A node records a client within 250 ms, and closes Java's bootstrap connections in 5 s.
        time.sleep(6 if loads[-1].library.name == "java" else 2)
        return cluster, loads

    with contextlib.ExitStack() as cleanup:
        yield start


def check_loads(loads, fault_time_ns):
    for load in loads:
        load.stop_producers()
    for load in loads:
        load.check_records()
        assert not load.list_events("failed") + load.list_events("assigned", fault_time_ns)
        latencies = list_latencies_ms(load.producers + load.consumers, 0, time.monotonic_ns())
        assert latencies[-1] < MAX_STALL_MS, load.library.name


# Node 1 is the control primary. Without nodes 1 and 2, the control group has no quorum.
@pytest.mark.parametrize("fault, node_count, node_ids, is_secure", [
    ("freeze_nodes", 3, [1], True), ("isolate_nodes", 5, [1, 2], False)])
def test_clients_leave_silent_nodes(start_loads, fault, node_count, node_ids, is_secure):
    cluster, loads = start_loads(node_count, is_secure)
    fault_time_ns = time.monotonic_ns()
    with getattr(cluster, fault)(node_ids):
        time.sleep(5)
        check_loads(loads, fault_time_ns)


def test_nodes_reset_their_clients_after_power_loss(start_loads):
    cluster, loads = start_loads()
    fault_time_ns = time.monotonic_ns()
    # The kernels acknowledge all requests, so no client has a packet to retransmit.
    cluster.signal_nodes(cluster.node_ids, signal.SIGSTOP)
    time.sleep(1)
    with cluster.power_off_nodes(cluster.node_ids):
        pass
    check_loads(loads, fault_time_ns)


def test_clients_leave_drained_node(start_loads):
    def is_unused():
        initial_size = cluster.count_client_bytes(1)
        time.sleep(1)
        return cluster.count_client_bytes(1) == initial_size

    cluster, loads = start_loads()
    assert not is_unused()
    fault_time_ns = time.monotonic_ns()
    cluster.run_admin("node", "drain", 1)
    wait_until(is_unused, "the clients to leave node 1", MAX_STALL_MS / 1000)
    check_loads(loads, fault_time_ns)
