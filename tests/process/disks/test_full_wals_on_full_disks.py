"""The disks fill during an outage that leaves large uncommitted entries on every primary."""

import contextlib
import os
import time

import pytest

from harness.commands import wait_until
from harness.faults import network
from harness.faults.node_client import NodeClient, make_batch
from harness.faults.node_faults import fill_disks
from harness.scenarios.stalled_groups import (SETTINGS, count_uncommitted_entries, stall_partitions,
                                              wait_for_append)

pytestmark = pytest.mark.bug(455)


def wait_for_fetch(cluster, topic, partition_count=1, **options):
    def try_fetch():
        with contextlib.suppress(OSError), NodeClient(cluster, 1, timeout=2) as client:
            client.send_fetch(dict.fromkeys(range(partition_count), 0), topic)
            return all(result.error == 0 for result in client.read_fetch().values())

    wait_until(try_fetch, f"a fetch of {topic}", **options)


@contextlib.contextmanager
def run_full_cluster(start_fault_cluster, partition_count=75):
    cluster = start_fault_cluster(5, 1, failure_timeout="10s", disk_size=192 << 20,
                                  **SETTINGS | {"wal_size": "32MiB", "profile": None})
    wait_for_append(cluster, 1, "events")
    assignments = [[(partition + index) % 5 + 1 for index in range(5)]
                   for partition in range(partition_count)]
    links = network.make_links(cluster.node_ids, cluster.node_ids)
    with contextlib.ExitStack() as cleanup:
        with stall_partitions(cluster, assignments, links, make_batch([os.urandom(10**6)])):
            wait_until(lambda: all(count_uncommitted_entries(cluster, node_id) >= 11
                                   for node_id in cluster.node_ids), "uncommitted entries")
            cleanup.enter_context(fill_disks(cluster, cluster.node_ids))
            wait_until(lambda: all("event=disk_full" in cluster.read_log(node_id)
                                   for node_id in cluster.node_ids), "full disks")
        yield cluster
    cluster.wait_until_recovered()
    cluster.verify_replicas()


# With 75 partitions, the primaries start an overflow during the outage.
@pytest.mark.parametrize("partition_count", [60, 75])
def test_full_cluster_serves_reads_and_can_be_emptied(start_fault_cluster, partition_count):
    with run_full_cluster(start_fault_cluster, partition_count) as cluster:
        # The entries of the peers arrive within this time.
        time.sleep(5)
        wait_for_fetch(cluster, "events")
        cluster.run_admin("topic", "delete", "bulk", "--purge")
