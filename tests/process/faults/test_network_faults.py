"""Partitions between nodes, while clients reach all of them."""

import pytest

from harness.commands import wait_until
from harness.faults.network import add_reverse_links, drop_packets, make_links
from harness.faults.workload import Workload

# Each takes the node IDs, the primary first, and returns the links that lose all packets.
PARTITIONS = {
    "two_way": lambda ids: add_reverse_links(make_links(ids[:len(ids) // 2], ids[len(ids) // 2:])),
    "inbound": lambda ids: make_links(ids, ids[:1]),
    "outbound": lambda ids: make_links(ids[:1], ids),
    "partial": lambda ids: add_reverse_links(make_links(ids[:1], ids[1:-1])),
}


@pytest.mark.parametrize("replica_count", [3, 5])
def test_connected_majority_serves_during_partition(start_fault_cluster, replica_count):
    cluster = start_fault_cluster(replica_count, replica_count=replica_count,
                                  has_private_network=True)
    with Workload(cluster) as workload:
        for name, list_links in PARTITIONS.items():
            primary = cluster.get_primary("events")
            node_ids = sorted(cluster.node_ids, key=lambda node_id: node_id != primary)
            with drop_packets(cluster, list_links(node_ids)):
                # In a partial partition of three nodes, the primary still reaches a majority.
                if (name, replica_count) != ("partial", 3):
                    wait_until(lambda: cluster.has_primary(node_ids[1:], "events"), "a failover")
                wait_until(lambda: workload.try_append(node_ids[-1]), "an append")
                workload.wait_for_progress()
            cluster.wait_until_recovered()


def test_nothing_is_acknowledged_without_a_majority(start_fault_cluster):
    cluster = start_fault_cluster(has_private_network=True, request_hold_timeout="1s")
    with Workload(cluster) as workload:
        with drop_packets(cluster, make_links(cluster.node_ids, cluster.node_ids)):
            assert not any(workload.try_append(node_id) for node_id in cluster.node_ids)


def test_appends_continue_under_packet_loss(start_fault_cluster):
    cluster = start_fault_cluster(has_private_network=True)
    with Workload(cluster) as workload:
        with drop_packets(cluster, make_links(cluster.node_ids, cluster.node_ids), 10):
            for _ in range(5):
                workload.wait_for_progress()
