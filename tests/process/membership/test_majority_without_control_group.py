"""Clients reach a partition whose majority is cut off from the control group."""

import pytest
from confluent_kafka import Producer

from harness.commands import wait_until
from harness.faults.network import add_reverse_links, drop_packets, make_links
from harness.scenarios.stalled_groups import create_assigned_topic, wait_for_append
from harness.symptoms import check_symptom


@pytest.mark.bug(4992)
@pytest.mark.parametrize("assignment, unreachable_ids", [
    pytest.param([4, 5, 3], [1, 2, 3], id="cut_off_majority", marks=pytest.mark.known_bug(4992)),
    pytest.param([5, 4, 1], [1], id="two_failed_links", marks=pytest.mark.known_bug(4992)),
    pytest.param([2, 3, 4], [1, 2, 3], id="cut_off_minority")])
def test_producer_finds_the_serving_majority(start_fault_cluster, assignment, unreachable_ids):
    cluster = start_fault_cluster(5, 1, has_private_network=True, rack_count=5,
                                  slow_node_threshold="10s", failure_timeout="2s")
    wait_until(lambda: cluster.query_admin("cluster", "status")["control_primary"] == 1,
               "the preferred control primary")
    create_assigned_topic(cluster, "orders", [assignment])
    with drop_packets(cluster, add_reverse_links(make_links([4, 5], unreachable_ids))):
        wait_until(lambda: cluster.call_node(1, "cluster.status").get("live_node_count") == 3,
                   "the report that nodes 4 and 5 are down")
        wait_for_append(cluster, assignment[0], "orders")
        producer = Producer({"bootstrap.servers": cluster.get_kafka_address(1),
                             "enable.idempotence": True, "log_level": 0})
        errors = []
        producer.produce("orders", b"value", on_delivery=lambda error, _: errors.append(error))
        producer.flush(25)
        with check_symptom():
            assert errors == [None]
