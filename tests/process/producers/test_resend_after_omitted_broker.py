"""librdkafka with retries=0 keeps its order while its leader is paused and reported down."""

import sys

import pytest

from harness.clients.kafka_clients import Driver
from harness.commands import wait_until
from harness.current_librdkafka import build_current_librdkafka
from harness.faults.node_faults import pause_nodes
from harness.scenarios.primaries import wait_for_preferred_primary
from harness.symptoms import check_symptom

pytestmark = pytest.mark.bug(262)

# It produces until its input ends.
PRODUCER_PROGRAM = """
import itertools, json, select, sys
from confluent_kafka import Producer
def report_delivery(error, message):
    print(json.dumps({"kind": "failed" if error else "acknowledged", "offset": message.offset(),
                      "index": int(message.value())}), flush=True)
producer = Producer({"bootstrap.servers": sys.argv[1], "retries": 0, "log_level": 0,
                     "topic.metadata.refresh.interval.ms": 200, "enable.sparse.connections": False})
for index in itertools.takewhile(lambda _: not select.select([0], [], [], 0.02)[0],
                                 itertools.count()):
    producer.produce("events", str(index), on_delivery=report_delivery)
    producer.poll(0)
producer.flush(10)
"""


@pytest.mark.known_bug(262, is_race=True)
def test_acknowledged_records_are_in_order(start_fault_cluster, request):
    environment = {"LD_LIBRARY_PATH": str(build_current_librdkafka())}
    cluster = start_fault_cluster(partition_count=1)
    primary_id = wait_for_preferred_primary(cluster)
    producer = Driver([sys.executable, "-c", PRODUCER_PROGRAM, cluster.bootstrap], environment)
    request.addfinalizer(producer.kill_process)
    producer.wait_for_events("acknowledged")
    with pause_nodes(cluster, [primary_id]):
        wait_until(lambda: cluster.call_node(primary_id % 3 + 1, "cluster.status")
                   .get("live_node_count") == 2, "the report that the primary is down")
        producer.wait_for_events("acknowledged", len(producer.get_events("acknowledged")) + 100)
    assert producer.finish_process() == 0
    events = sorted(producer.get_events("acknowledged"), key=lambda event: event["index"])
    offsets = [event["offset"] for event in events]
    with check_symptom():
        assert offsets == sorted(offsets)
