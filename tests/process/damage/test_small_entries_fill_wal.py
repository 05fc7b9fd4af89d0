"""While no checkpoint can free the WAL, reads and offset commits leave space in it."""

import contextlib

import pytest

from harness.commands import wait_until
from harness.faults.node_client import NodeClient
from harness.scenarios.full_disks import keep_disks_full

pytestmark = pytest.mark.bug(467)

WAL_SIZE = 2 << 20
# As many WAL writes would fill the ring twice.
REQUEST_COUNT = 2 * WAL_SIZE // 4096


def fetch_record(client):
    client.send_fetch({0: 0})
    return client.read_fetch()[0].values == [b"value"]


def test_fetches_need_no_space(start_fault_cluster):
    cluster = start_fault_cluster(partition_count=1, disk_size=192 << 20, shard_count=1,
                                  wal_size=WAL_SIZE)
    cluster.produce_lines("events", ["value"])
    with keep_disks_full(cluster, cluster.node_ids), NodeClient(cluster, 1) as client:
        for _ in range(REQUEST_COUNT):
            wait_until(lambda: fetch_record(client), "a fetch", 20)
    cluster.wait_until_recovered()


def test_offset_commits_leave_space_for_a_view_change(start_fault_cluster):
    cluster = start_fault_cluster(partition_count=1, disk_size=192 << 20, shard_count=1,
                                  wal_size=WAL_SIZE)
    cluster.produce_lines("events", ["value"])
    with NodeClient(cluster, 1) as client:
        client.commit_offsets("group", {0: 0})
    cluster.wait_until_recovered()
    with keep_disks_full(cluster, cluster.node_ids):
        with contextlib.suppress(TimeoutError), NodeClient(cluster, 1, timeout=2) as client:
            for offset in range(REQUEST_COUNT):
                client.send_commit("group", {0: offset})
                client.read_commit_error()
        primary_id = cluster.get_primary("events")
        cluster.run_dev("kill", primary_id)
        with NodeClient(cluster, primary_id % 3 + 1, timeout=30) as client:
            wait_until(lambda: fetch_record(client), "a fetch", 20)
    cluster.start_node(primary_id)
    with NodeClient(cluster, 1) as client:
        client.commit_offsets("group", {0: 1})
