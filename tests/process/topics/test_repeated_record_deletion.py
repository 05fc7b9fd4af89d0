"""A resumed node does not repeat a DeleteRecords after the undelete of its records."""

import signal
import time

import pytest

from harness.commands import wait_until
from harness.faults.node_client import NodeClient
from harness.faults.node_faults import pause_nodes, send_signal
from harness.faults.record_deletions import make_deletion

pytestmark = pytest.mark.bug(144)


def test_abandoned_deletion_keeps_restored_records(start_fault_cluster, connect_client):
    def get_head_op():
        return cluster.list_replicas(4, "events")[0]["head_op"]

    cluster = start_fault_cluster(6, 1, rack_count=3, digest_interval=None)
    cluster.run_admin("partition", "move", "events", 0, "--nodes", "4,5,6")
    cluster.produce_lines("events", ["value"])
    wait_until(lambda: cluster.get_primary("events") == 4, "the preferred primary")
    request, head_op = make_deletion("events", 0, 1), get_head_op()
    with NodeClient(cluster, 4) as client, pause_nodes(cluster, [5, 6]):
        client.send_request(request)
        # The view ends after failure_timeout, and the deletion then waits in the router.
        deadline = time.monotonic() + 0.2
        while get_head_op() == head_op and time.monotonic() < deadline:
            pass
        send_signal(cluster, [4], signal.SIGSTOP)
    with pause_nodes(cluster, [4]):
        client = connect_client(cluster, 5)
        wait_until(lambda: client.call_api(request).topics[0][1][0][-1] == 0, "the deletion")
        cluster.run_admin("partition", "undelete-records", "events", 0, node_id=5)
    cluster.wait_until_recovered()
    time.sleep(1)
    assert cluster.consume_lines("events") == ["value"]
