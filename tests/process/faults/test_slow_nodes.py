"""A slow node is named, loses its stock clients without an error, and recovers."""

import contextlib
import time

from harness.commands import wait_until
from harness.faults.gray_failures import limit_processor
from harness.faults.namespace_cluster import run_namespace_cluster
from harness.faults.stock_load import StockLoad, find_group_id, list_libraries


def test_clients_leave_slow_node(tmp_path):
    def is_used():
        initial_size = cluster.count_client_bytes(1)
        time.sleep(1)
        return cluster.count_client_bytes(1) > initial_size

    def is_named():
        nodes = cluster.call_node(2, "cluster.status").get("nodes", [])
        return any(node["node_id"] == 1 and "far slower" in str(node["problems"]) for node in nodes)

    with (run_namespace_cluster(tmp_path, 3, {"profile": "small"}) as cluster,
          contextlib.ExitStack() as cleanup):
        loads = [cleanup.enter_context(StockLoad(cluster, library)) for library in list_libraries()]
        for load in loads:
            cluster.create_topic(load.library.name, 6)
            load.start_producer(200)
            load.start_consumer(find_group_id(cluster, load.library.name, [1]))
        for load in loads:
            load.wait_until_active()
        wait_until(is_used, "the clients to use node 1")
        fault_time_ns = time.monotonic_ns()
        with limit_processor(cluster, 1):
            wait_until(is_named, "cluster status to name node 1")
            wait_until(lambda: not is_used(), "the clients to leave node 1")
        wait_until(lambda: not is_named(), "node 1 to recover")
        for load in loads:
            load.stop_producers()
            load.check_records()
            assert not load.list_events("failed") + load.list_events("assigned", fault_time_ns)
