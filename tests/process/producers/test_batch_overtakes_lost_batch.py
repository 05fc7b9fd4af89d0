"""No batch is stored after an earlier one of its connection was lost between two nodes."""

import contextlib
import threading
import time

import pytest

from harness.commands import wait_until
from harness.faults.node_client import make_batch
from harness.faults.node_faults import pause_nodes
from harness.scenarios.peer_proxy import proxy_peer_port
from harness.symptoms import check_symptom

pytestmark = pytest.mark.bug(203)

LATER_BATCH = make_batch([b"later batch"])
LATER_BATCH_COUNT = 100


def send_later_batches(client):
    with contextlib.suppress(ConnectionError):
        for _ in range(LATER_BATCH_COUNT):
            client.send_batch(LATER_BATCH)


def read_results(client, count):
    """Returns early if the node closes the connection."""
    with contextlib.suppress(ConnectionError):
        for _ in range(count):
            client.read_result()


def test_stored_batches_are_prefix_after_broken_connection(start_fault_cluster, connect_client):
    def break_connection(recording, _):
        if b"lost batch" in recording:
            arrival_event.set()
            close_event.wait(60)
            raise ConnectionError

    arrival_event, close_event = threading.Event(), threading.Event()
    cluster = start_fault_cluster(partition_count=1, slow_node_threshold="10s")
    cluster.run_admin("partition", "move", "events", 0, "--nodes", "1,2,3")
    with proxy_peer_port(cluster, 1, break_connection):
        for _ in range(30):
            wait_until(lambda: cluster.get_primary("events") == 1, "the preferred primary")
            arrival_event.clear()
            close_event.clear()
            client = connect_client(cluster, 2)
            client.append_batch(make_batch([b"initial batch"]))
            client.send_batch(make_batch([b"lost batch"]))
            arrival_event.wait(10)
            # Node 2 may then read later batches and the close in one iteration of its event loop.
            send_later_batches(client)
            with pause_nodes(cluster, [2]):
                send_later_batches(client)
                close_event.set()
                time.sleep(0.02)
            read_results(client, 1 + 2 * LATER_BATCH_COUNT)
            values = cluster.consume_lines("events")
            with check_symptom():
                assert values.count("later batch") <= values.count("lost batch")
