"""Nodes that are cut off from the control group."""

import pytest

from harness.commands import run_command, wait_until
from harness.faults import damage, node_faults
from harness.faults.network import add_reverse_links, drop_packets, make_links
from harness.faults.produce_connection import POLICY_VIOLATION, ProduceConnection, append_record

CONTROL_NODE_ID = 1
REPLICA_IDS = [2, 3, 4]
LINKS = add_reverse_links(make_links([CONTROL_NODE_ID], REPLICA_IDS))


@pytest.fixture
def cluster(start_fault_cluster):
    cluster = start_fault_cluster(4, 1, config={"retention.ms": 1000}, has_private_network=True)
    for operation, arguments in {
            "cluster.set_control_nodes": {"control_nodes": [CONTROL_NODE_ID], "force": True},
            "partition.move": {"topic": "events", "partition": 0, "nodes": REPLICA_IDS}}.items():
        wait_until(lambda: cluster.call_node(1, operation, **arguments).get("is_complete"),
                   operation)
    cluster.wait_until_recovered()
    return cluster


def seal_partition(cluster):
    """Returns the nodes that did not confirm the seal."""
    response = cluster.query_admin("partition", "seal", "events", 0, "--force",
                                   node_id=CONTROL_NODE_ID)
    assert response["is_sealed"]
    return response["unsealed_nodes"]


def test_returning_primary_acknowledges_nothing_through_a_sealed_survivor(cluster):
    primary_id = cluster.get_primary("events")
    lost_id = min(set(REPLICA_IDS) - {primary_id})
    cluster.run_dev("kill", lost_id)
    with (drop_packets(cluster, add_reverse_links(make_links([CONTROL_NODE_ID], [primary_id]))),
          ProduceConnection(cluster, primary_id) as connection):
        with node_faults.pause_nodes(cluster, [primary_id]):
            assert seal_partition(cluster) == sorted([primary_id, lost_id])
            connection.send_record(b"", b"late")
        assert connection.read_result()[0] != 0
        wait_until(lambda: append_record(cluster, primary_id) == POLICY_VIOLATION, "the seal")


def test_records_appended_before_a_seal_arrives_stay_readable(cluster):
    cluster.run_admin("topic", "alter", "events", "--config=retention.ms=30d")
    with drop_packets(cluster, LINKS):
        assert seal_partition(cluster) == REPLICA_IDS
        wait_until(lambda: append_record(cluster, 2, b"late") == 0, "an append")
    wait_until(lambda: append_record(cluster, 2) == POLICY_VIOLATION, "the seal")
    assert cluster.consume_lines("events")[:1] == ["late"]


@pytest.mark.parametrize("kind", [None, "metadata_deleted", "wiped"])
def test_node_without_current_metadata_calls_no_topic_unknown(cluster, kind):
    """librdkafka would fail every record that it has queued for the topic."""
    def describe_topic(name):
        return run_command("kcat", "-L", "-m3", "-b", cluster.get_kafka_address(2), "-t", name,
                           expected_status=None).stdout

    with drop_packets(cluster, LINKS):
        assert "topic_id" in cluster.call_node(CONTROL_NODE_ID, "topic.create", name="new")
        with node_faults.kill_nodes(cluster, [2]):
            if kind:
                damage.damage_directory(cluster.get_data_directory(2), kind, None)
        assert "Unknown topic" not in describe_topic("new")
    wait_until(lambda: "with 1 partitions" in describe_topic("new"), "the topic")
    wait_until(lambda: "Unknown topic" in describe_topic("missing"), "an unknown topic")
