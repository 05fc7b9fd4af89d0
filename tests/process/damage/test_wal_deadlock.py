"""An outage between racks fills every WAL with entries that have two copies of five."""

import itertools

import pytest

from harness.commands import VRLOG, wait_until
from harness.faults import network
from harness.releases.release_binaries import PREVIOUS_RELEASE
from harness.scenarios.stalled_groups import (LARGE_BATCH, SETTINGS, count_uncommitted_entries,
                                              stall_partitions, wait_for_append)

pytestmark = pytest.mark.bug(421)

RACKS = ([1, 4], [2, 5], [3, 6])


def make_assignment(primary, index):
    own_rack = next(rack for rack in RACKS if primary in rack)
    others = [node_id for node_id in range(1, 7) if node_id not in own_rack]
    del others[index]
    return [primary, *others, sum(own_rack) - primary]


def wait_for_uncommitted_entries(cluster, min_count):
    wait_until(lambda: all(count_uncommitted_entries(cluster, node_id) >= min_count
                           for node_id in cluster.node_ids), f"uncommitted entries, {min_count=}")


@pytest.mark.parametrize("release", [None, PREVIOUS_RELEASE], ids=["current", "previous"])
def test_cluster_recovers_from_wals_full_of_uncommitted_entries(start_fault_cluster, release):
    cluster = start_fault_cluster(6, 1, rack_count=3, failure_timeout="2s",
                                  binary=release or VRLOG, **SETTINGS)
    assignments = [make_assignment(primary, index) for index in range(4) for primary in range(1, 7)]
    links = [link for racks in itertools.combinations(RACKS, 2)
             for link in network.make_links(*racks)]
    # Each primary proposes up to its limit before it receives the entries of its rack's other node.
    with stall_partitions(cluster, assignments,
                          network.make_links(cluster.node_ids, cluster.node_ids)):
        wait_for_uncommitted_entries(cluster, 4)
        with network.drop_packets(cluster, network.add_reverse_links(links)):
            wait_for_uncommitted_entries(cluster, 7)
            if release:
                cluster.run_dev("kill", *cluster.node_ids)
    if release:
        for node_id in cluster.node_ids:
            link = cluster.get_node_directory(node_id) / "vrlog"
            link.unlink()
            link.symlink_to(VRLOG)
        cluster.start_nodes(cluster.node_ids)

    for partition in range(len(assignments)):
        wait_for_append(cluster, 1, "bulk", LARGE_BATCH, partition)
    cluster.wait_until_recovered()
    cluster.verify_replicas()
    assert any("event=wal_overflowed" in cluster.read_log(node_id) for node_id in cluster.node_ids)
    wait_until(lambda: not list(cluster.directory.glob("node-*/data/shard-0/overflow-*")),
               "the deletion of the overflow files")
