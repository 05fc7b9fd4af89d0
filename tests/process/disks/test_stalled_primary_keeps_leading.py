"""A primary hands over although other groups have filled the WAL queue of its stalled disk."""

import os

import pytest

from harness.faults.loop_disk import DISK_SIZE
from harness.faults.node_client import make_batch
from harness.faults.node_faults import stall_disks
from harness.scenarios.stalled_groups import create_assigned_topic, wait_for_append

pytestmark = pytest.mark.bug(473)

# A backup queues at most 2 MiB of one group.
BUSY_PARTITION_COUNT = 4


def test_idle_partition_leaves_stalled_primary(start_fault_cluster):
    # A digest would be a write of the idle partition.
    cluster = start_fault_cluster(partition_count=1, shard_count=1, disk_size=DISK_SIZE,
                                  wal_size="16MiB", digest_interval="1h",
                                  checkpoint_interval="1h", entry_cache_size=None)
    create_assigned_topic(cluster, "busy", [[1, 2, 3]] * BUSY_PARTITION_COUNT)
    create_assigned_topic(cluster, "idle", [[3, 1, 2]])
    wait_for_append(cluster, 1, "idle")
    cluster.verify_replicas()
    batch = make_batch([os.urandom(100_000)])
    with stall_disks(cluster, [3]):
        for partition in list(range(BUSY_PARTITION_COUNT)) * 20:
            wait_for_append(cluster, 1, "busy", batch, partition)
        wait_for_append(cluster, 1, "idle")
    cluster.wait_until_recovered()
    cluster.verify_replicas()
