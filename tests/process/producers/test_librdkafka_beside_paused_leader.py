"""librdkafka without idempotence, while the leader of its batch in flight is paused.

SilentPrimary in tests/scenarios has both cases with a script in place of the client.
"""

import sys
import time

import pytest
from kafka.protocol.metadata import MetadataRequest

from harness.clients.kafka_clients import Driver
from harness.commands import wait_until
from harness.current_librdkafka import build_current_librdkafka
from harness.faults.network import replace_chain
from harness.faults.node_faults import pause_nodes
from harness.scenarios.appends import append_values
from harness.scenarios.stalled_groups import create_assigned_topic
from harness.symptoms import check_symptom

LEADER_ID = 4
# Its arguments are PROPERTY=VALUE, and its input lines are "TOPIC VALUE" or "refresh".
PRODUCER_PROGRAM = """
import json, sys, threading
from confluent_kafka import Producer
def report_delivery(error, message):
    print(json.dumps({"kind": "completed", "error": error and str(error)}), flush=True)
def poll_events():
    while True:
        producer.poll(1)
producer = Producer(dict(item.split("=") for item in sys.argv[1:]), on_delivery=report_delivery)
threading.Thread(target=poll_events, daemon=True).start()
for line in sys.stdin:
    if line == "refresh\\n":
        producer.list_topics("events")
    else:
        producer.produce(*line.split())
"""


@pytest.fixture
def cluster(start_fault_cluster):
    cluster = start_fault_cluster(4, 1, has_private_network=True, slow_node_threshold="10s")
    cluster.run_admin("topic", "delete", "events")
    create_assigned_topic(cluster, "events", [[LEADER_ID, 2, 3]])
    return cluster


@pytest.fixture
def start_producer(cluster, request):
    """librdkafka connects to random brokers, so only those of node_ids accept it at first."""
    def start(node_ids, *properties):
        replace_chain("input", [f"tcp dport {cluster.get_kafka_port(node_id)} reject with tcp reset"
                                for node_id in cluster.node_ids if node_id not in node_ids])
        producer = Driver([sys.executable, "-c", PRODUCER_PROGRAM, "log_level=0", *properties,
                           f"bootstrap.servers={cluster.get_kafka_address(LEADER_ID)}"],
                          {"LD_LIBRARY_PATH": str(library_directory)})
        request.addfinalizer(producer.kill_process)
        producer.write_lines(["events initial"])
        producer.wait_for_events("completed")
        return producer

    library_directory = build_current_librdkafka()
    return start


@pytest.mark.bug(262)
@pytest.mark.known_bug(262)
def test_batch_is_not_sent_again_without_retries(cluster, start_producer, connect_client):
    def read_values():
        reader.send_fetch({0: 0})
        return reader.read_fetch()[0].values

    reader = connect_client(cluster, 1)
    create_assigned_topic(cluster, "other", [[1]])
    producer = start_producer([1, LEADER_ID], "retries=0")
    producer.write_lines(["other value"])
    producer.wait_for_events("completed", 2)
    replace_chain("input", [f"tcp sport {cluster.get_kafka_port(LEADER_ID)} ip length > 80 drop"])
    producer.write_lines(["events first"])
    wait_until(lambda: read_values() == [b"initial", b"first"], "the unacknowledged batch")
    with pause_nodes(cluster, [LEADER_ID]):
        wait_until(lambda: cluster.has_primary([2, 3], "events") and len(
            reader.call_api(MetadataRequest[1](["events"])).brokers) == 3, "the leader's omission")
        # librdkafka requests Metadata from the broker with the lowest idle time in whole seconds.
        time.sleep(3)
        producer.write_lines(["other value"])
        producer.wait_for_events("completed", 3)
        producer.write_lines(["refresh"])
        producer.wait_for_events("completed", 4)
        values = wait_until(read_values, "the records of the next primary")
    with check_symptom():
        assert values == [b"initial", b"first"]


@pytest.mark.bug(417)
@pytest.mark.known_bug(417)
def test_producer_leaves_paused_leader_before_its_timeout(cluster, start_producer):
    producer = start_producer([LEADER_ID])
    with pause_nodes(cluster, [LEADER_ID]):
        replace_chain("input", [])
        append_values(cluster, 2, [b"other"])
        producer.write_lines(["events first"])
        # The client's own timeout is 60 s.
        time.sleep(8)
        errors = [event["error"] for event in producer.get_events("completed")]
    with check_symptom():
        assert errors == [None, None]
