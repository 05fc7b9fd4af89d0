"""A recreated topic starts above its predecessor's leader epochs under a new control primary."""

import pytest

from harness.commands import wait_until
from harness.scenarios.appends import append_values
from harness.scenarios.recreated_topics import fetch_first_epoch

pytestmark = pytest.mark.bug(167)

CONTROL_IDS = [1, 2, 3]
REPLICA_ID = 4
# kLeaderEpochMargin. A topic that starts at it has counted none of its predecessor's epochs.
EPOCH_MARGIN = 100


@pytest.fixture(name="cluster")
def start_with_separate_replica(start_fault_cluster):
    cluster = start_fault_cluster(4, 1, 1)
    for operation, arguments in {
            "cluster.set_control_nodes": {"control_nodes": CONTROL_IDS, "force": True},
            "partition.move": {"topic": "events", "partition": 0, "nodes": [REPLICA_ID]}}.items():
        wait_until(lambda: cluster.call_node(1, operation, **arguments).get("is_complete"),
                   operation)
    cluster.wait_until_recovered()
    for node_id in CONTROL_IDS:
        append_values(cluster, node_id, [b"deleted"])
    return cluster


def restart_without_replica(cluster):
    cluster.run_dev("kill", *cluster.node_ids)
    cluster.start_nodes(CONTROL_IDS)


def recreate_topic(cluster, connect_client, node_id):
    """Returns the leader epoch of its first record."""
    wait_until(lambda: cluster.call_node(node_id, "cluster.status").get("has_control_quorum"),
               "a control primary")
    cluster.run_admin("topic", "delete", "events", "--purge", "--force", node_id=node_id)
    wait_until(lambda: cluster.call_node(node_id, "topic.create", name="events", replicas=1,
                                         assignments=[[node_id]]) and
               cluster.call_node(node_id, "topic.describe", name="events").get("partitions"),
               "the new topic")
    append_values(cluster, node_id, [b"new"])
    return fetch_first_epoch(connect_client(cluster, node_id))


def test_deletion_before_a_restart(cluster, connect_client):
    cluster.run_admin("topic", "delete", "events")
    restart_without_replica(cluster)
    assert recreate_topic(cluster, connect_client, 1) > EPOCH_MARGIN


def test_deletion_after_a_control_failover(cluster, connect_client):
    primary_id = cluster.query_admin("cluster", "status")["control_primary"]
    cluster.run_dev("kill", REPLICA_ID)
    cluster.run_dev("kill", primary_id)
    node_id = primary_id % 3 + 1
    wait_until(lambda: cluster.call_node(node_id, "cluster.status").get("control_primary")
               not in (None, primary_id), "another control primary")
    assert recreate_topic(cluster, connect_client, node_id) > EPOCH_MARGIN


def test_deletion_after_a_restart(cluster, connect_client):
    restart_without_replica(cluster)
    assert recreate_topic(cluster, connect_client, 1) > EPOCH_MARGIN
