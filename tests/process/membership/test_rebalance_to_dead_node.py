"""A rebalance ends although the target of its pending moves is lost."""

import signal

import pytest

from harness.commands import wait_until
from harness.faults.node_faults import send_signal
from harness.scenarios.restores import wait_for_cluster_status

pytestmark = pytest.mark.bug(451)


def test_rebalance_ends_after_rereplication_delay(start_fault_cluster):
    cluster = start_fault_cluster(partition_count=12, max_moves_per_node=1,
                                  rereplication_delay="3s")
    cluster.run_dev("up", "--nodes", 4)
    cluster.wait_until_recovered()
    # The control group takes session_timeout to notice a pause.
    send_signal(cluster, [4], signal.SIGSTOP)
    cluster.run_admin("rebalance", "start", node_id=1)
    cluster.run_dev("kill", 4)
    wait_for_cluster_status(cluster, live_node_count=3)
    wait_until(lambda: cluster.call_node(1, "rebalance.status").get("is_complete"),
               "the end of the rebalance")
