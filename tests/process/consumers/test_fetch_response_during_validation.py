"""librdkafka skips no record if a Fetch response arrives while it validates its position."""

import contextlib
import sys

import pytest

from harness.clients.kafka_clients import Driver
from harness.commands import VRLOG, wait_until
from harness.current_librdkafka import build_current_librdkafka
from harness.faults.network import replace_chain
from harness.scenarios.appends import append_values
from harness.scenarios.primaries import wait_for_preferred_primary
from harness.upgrade import upgrade_node

pytestmark = pytest.mark.bug(160)

# It prefetches and refreshes its metadata until its first input line, and then polls. With a
# fetch.wait.max.ms above 1000, Metadata requests avoid the connection that has the Fetch.
CONSUMER_PROGRAM = """
import contextlib, json, os, select, sys
from confluent_kafka import Consumer, KafkaException, TopicPartition
os.dup2(os.open(sys.argv[2], os.O_WRONLY), 2)
consumer = Consumer({"bootstrap.servers": sys.argv[1], "group.id": "group", "debug": "fetch,topic",
                     "enable.auto.commit": False, "enable.sparse.connections": False,
                     "auto.offset.reset": "earliest", "fetch.wait.max.ms": 20000})
consumer.assign([TopicPartition("events", 0, 0)])
while not select.select([0], [], [], 0.1)[0]:
    with contextlib.suppress(KafkaException):
        consumer.list_topics("events", 1)
while True:
    if (message := consumer.poll(0.1)) and not message.error():
        print(json.dumps({"kind": "consumed", "offset": message.offset()}), flush=True)
"""


def test_prefetched_record_is_not_skipped(start_fault_cluster, tmp_path, request):
    def count_log_lines(*texts):
        return sum(map(log_path.read_text().count, texts))

    def start_epoch():
        upgrade_node(cluster, primary_id, VRLOG)
        wait_for_preferred_primary(cluster)

    environment = {"LD_LIBRARY_PATH": str(build_current_librdkafka())}
    cluster = start_fault_cluster(partition_count=1, has_private_network=True,
                                  failure_timeout="1500ms")
    primary_id = wait_for_preferred_primary(cluster)
    append_values(cluster, primary_id, [b"first"])
    # The consumer's position gets an epoch below that of its Fetch.
    start_epoch()
    log_path = tmp_path / "consumer.log"
    log_path.touch()
    consumer = Driver([sys.executable, "-c", CONSUMER_PROGRAM, cluster.bootstrap, log_path],
                      environment)
    request.addfinalizer(consumer.kill_process)
    wait_until(lambda: count_log_lines("Fetch topic events [0] at offset 1 "), "the prefetch")

    drop_responses, drop_requests = (f"tcp {field} {cluster.get_kafka_port(primary_id)} drop"
                                     for field in ("sport", "dport"))
    # The response has the current epoch, and is delayed until the consumer knows the next one.
    replace_chain("input", [drop_responses])
    append_values(cluster, primary_id % 3 + 1, [b"second"])
    replace_chain("input", [drop_responses, drop_requests])
    start_epoch()
    wait_until(lambda: count_log_lines("querying broker for epoch validation"), "the validation")
    # A Metadata response that follows it replaces the position that is being validated. After an
    # unplanned view change, there may be no such response.
    replace_chain("input", [drop_requests])
    with contextlib.suppress(AssertionError):
        wait_until(lambda: count_log_lines("validation for offset 2 "), "the new position", 10)
    replace_chain("input", [])
    wait_until(lambda: count_log_lines("Seek events [0]", "validation succeeded"), "its result")

    consumer.write_lines(["poll"])
    consumer.wait_for_events("consumed")
    assert consumer.events[0]["offset"] == 0
