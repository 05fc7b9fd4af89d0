"""A node replaces more replicas without a checkpoint than it has transfer permits."""

import os

import pytest

from harness.commands import wait_until
from harness.faults.node_client import make_batch
from harness.faults.node_faults import stop_nodes
from harness.scenarios.stalled_groups import wait_for_append

pytestmark = pytest.mark.bug(472)

PARTITION_COUNT = 8
# The comparison of a partition with its primary takes several chunks.
BATCH_COUNT = 5


def test_node_replaces_many_replicas_without_checkpoint(start_fault_cluster):
    cluster = start_fault_cluster(partition_count=PARTITION_COUNT, shard_count=1)
    batch = make_batch([os.urandom(600_000)])
    for partition in list(range(PARTITION_COUNT)) * BATCH_COUNT:
        wait_for_append(cluster, 1, "events", batch, partition)
    cluster.verify_replicas()
    with stop_nodes(cluster, [3]):
        paths = list(cluster.get_data_directory(3).glob("shard-0/*/checkpoint-*"))
        assert paths
        for path in paths:
            path.unlink()
    wait_until(lambda: "lost its checkpoint" in cluster.read_log(3), "the report of the loss")
    cluster.wait_until_recovered()
    cluster.verify_replicas()
