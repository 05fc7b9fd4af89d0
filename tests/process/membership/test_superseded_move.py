"""A learner keeps its replica while an uncommitted reconfiguration names it."""

import time

import pytest

from harness.commands import wait_until
from harness.faults.node_faults import kill_nodes, pause_nodes
from harness.scenarios.node_config import set_node_setting
from harness.scenarios.stalled_groups import LARGE_BATCH, create_assigned_topic, wait_for_append

pytestmark = pytest.mark.bug(424)


def move_partition(cluster, node_ids):
    result = cluster.call_node(1, "partition.move", topic="orders", partition=0, nodes=node_ids)
    assert "error" not in result, result


def has_uncommitted_entry(cluster, node_id):
    return any(replica["head_op"] > replica["commit_op"]
               for replica in cluster.list_replicas(node_id, "orders"))


def test_partition_serves_after_a_superseded_reconfiguration_commits(start_fault_cluster):
    cluster = start_fault_cluster(6, 1, digest_interval=None)
    create_assigned_topic(cluster, "orders", [[4, 5, 6]])
    # Node 5 stays in a state transfer, so it is connected but acknowledges nothing.
    with kill_nodes(cluster, [5]):
        set_node_setting(cluster, 5, "transfer_rate", "64KiB")
    cluster.wait_until_recovered()
    wait_until(lambda: cluster.has_primary([4], "orders"), "the preferred primary")
    with pause_nodes(cluster, [5]):
        for _ in range(200):
            wait_for_append(cluster, 4, "orders", LARGE_BATCH)
    wait_until(lambda: "event=state_transfer_started" in cluster.read_log(5), "a state transfer")

    with kill_nodes(cluster, [6]):
        move_partition(cluster, [4, 1, 2])
        wait_until(lambda: all(has_uncommitted_entry(cluster, node_id) for node_id in (4, 1, 2)),
                   "an uncommitted reconfiguration")
        move_partition(cluster, [4, 5, 2])
        move_partition(cluster, [4, 5, 3])
        # A replica that is no target is deleted after six failure timeouts.
        time.sleep(6)
        assert all(cluster.list_replicas(node_id, "orders") for node_id in (1, 2))
    wait_for_append(cluster, 4, "orders")
