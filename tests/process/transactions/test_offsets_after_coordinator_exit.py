"""librdkafka commits offsets in a transaction after its group's coordinator has exited."""

import sys

import pytest

from harness.clients.kafka_clients import Driver
from harness.commands import wait_until
from harness.current_librdkafka import build_current_librdkafka
from harness.symptoms import check_symptom

# Each input line is a number of brokers. The program refreshes its metadata until that many are
# listed, and then commits an offset. Any change of a connection's state would end the hang, so
# the program connects to every broker and lets a transaction without offsets find its coordinator.
PRODUCER_PROGRAM = """
import contextlib, json, sys, time
from confluent_kafka import Consumer, KafkaException, Producer, TopicPartition
producer = Producer({"bootstrap.servers": sys.argv[1], "transactional.id": "invoicing",
                     "enable.sparse.connections": False, "log_level": 0, **json.loads(sys.argv[2])})
group_metadata = Consumer({"group.id": "group", "log_level": 0}).consumer_group_metadata()
producer.init_transactions(60)
for offset, line in enumerate(sys.stdin):
    broker_count = 0
    while broker_count != int(line):
        with contextlib.suppress(KafkaException):
            broker_count = len(producer.list_topics("events", 1).brokers)
    producer.begin_transaction()
    producer.produce("events", b"value")
    producer.commit_transaction(60)
    time.sleep(2)
    print(json.dumps({"kind": "started"}), flush=True)
    producer.begin_transaction()
    producer.send_offsets_to_transaction([TopicPartition("events", 0, offset)], group_metadata, 60)
    producer.commit_transaction(60)
    print(json.dumps({"kind": "committed"}), flush=True)
"""


@pytest.mark.bug(4990)
@pytest.mark.parametrize("config", [
    pytest.param("{}", id="default", marks=pytest.mark.known_bug(4990)),
    pytest.param('{"connections.max.idle.ms": 5000}', id="idle_timeout")])
def test_offsets_are_committed_after_a_crash(start_fault_cluster, connect_client, request, config):
    environment = {"LD_LIBRARY_PATH": str(build_current_librdkafka())}
    cluster = start_fault_cluster(partition_count=1)
    client = connect_client(cluster, 1)
    client.find_coordinator("group")
    cluster.wait_until_idle()
    coordinator_id = client.find_coordinator("group")
    bootstrap = cluster.get_kafka_address(coordinator_id % 3 + 1)
    producer = Driver([sys.executable, "-c", PRODUCER_PROGRAM, bootstrap, config], environment)
    request.addfinalizer(producer.kill_process)
    producer.write_lines(["3"])
    producer.wait_for_events("committed")

    cluster.run_dev("kill", coordinator_id)
    producer.write_lines(["2"])
    producer.wait_for_events("started", 2)
    with check_symptom():
        wait_until(lambda: len(producer.get_events("committed")) == 2, "the second commit", 20)
