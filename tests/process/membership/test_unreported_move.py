"""No node is removed while it may be a member of a group whose move was not reported."""

import pytest

from harness.commands import wait_until
from harness.faults import network
from harness.faults.cluster import call_operation
from harness.scenarios.stalled_groups import create_assigned_topic, wait_for_append

pytestmark = pytest.mark.bug(138)

CONTROL_NODES, SOURCES, DESTINATIONS = [1, 2, 3], [4, 5, 6], [7, 8, 9]


def isolate_destinations(cluster, node_ids):
    return network.drop_packets(
        cluster, network.add_reverse_links(network.make_links(DESTINATIONS, node_ids)))


def test_decommission_waits_for_an_abandoned_move(start_fault_cluster):
    def move_partition(node_ids):
        return cluster.call_node(1, "partition.move", topic="orders", partition=0, nodes=node_ids)

    def is_removed(node_id):
        return call_operation(cluster.get_admin_address(1), None, "node.decommission",
                              node_id=node_id).get("is_complete")

    cluster = start_fault_cluster(9, 1, rack_count=3, shard_count=1, has_private_network=True)
    create_assigned_topic(cluster, "orders", [SOURCES])
    cluster.run_admin("topic", "delete", "events", "--purge", "--force")
    with isolate_destinations(cluster, SOURCES):
        move_partition(DESTINATIONS)
        wait_until(lambda: all(cluster.list_replicas(node_id, "orders")
                               for node_id in DESTINATIONS), "the learners")
        with isolate_destinations(cluster, CONTROL_NODES):
            wait_until(lambda: cluster.has_primary(DESTINATIONS, "orders"), "the move")
            wait_for_append(cluster, DESTINATIONS[0], "orders")
            response = wait_until(
                lambda: "error" not in (result := move_partition(SOURCES)) and result,
                "the move back")
            assert not any(is_removed(node_id) for node_id in DESTINATIONS * 2)
            assert not response["is_complete"]

    wait_until(lambda: all(map(is_removed, DESTINATIONS)), "the decommissions")
    assert cluster.list_members("orders") == [SOURCES]
    assert "value" in cluster.consume_lines("orders")
