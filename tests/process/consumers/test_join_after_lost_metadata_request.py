"""librdkafka joins its group although the node that has its Metadata request exits."""

import sys

import pytest

from harness.clients.kafka_clients import Driver
from harness.commands import wait_until
from harness.current_librdkafka import build_current_librdkafka
from harness.faults.network import replace_chain
from harness.symptoms import check_symptom

# Only the requests that name this topic exceed MAX_PACKET_SIZE.
TOPIC = "e" * 240
MAX_PACKET_SIZE = 250

CONSUMER_PROGRAM = """
import os, sys
from confluent_kafka import Consumer
os.dup2(os.open(sys.argv[3], os.O_WRONLY), 2)
consumer = Consumer({"bootstrap.servers": sys.argv[1], "group.id": "group", "debug": "metadata",
                     "topic.metadata.refresh.interval.ms": sys.argv[4]})
consumer.subscribe([sys.argv[2]], on_assign=lambda *_: print('{"kind": "assigned"}', flush=True))
while True:
    consumer.poll(0.1)
"""


@pytest.mark.bug(4991)
@pytest.mark.parametrize("refresh_interval_ms", [
    pytest.param("300000", marks=pytest.mark.known_bug(4991)), "10000"])
def test_consumer_joins_after_a_crash(start_fault_cluster, connect_client, tmp_path, request,
                                      refresh_interval_ms):
    def find_requested_node():
        lines = [line for line in log_path.read_text().splitlines() if "consumer join" in line]
        return next((node_id for node_id in cluster.node_ids for line in lines
                     if cluster.get_kafka_address(node_id) in line), None)

    environment = {"LD_LIBRARY_PATH": str(build_current_librdkafka())}
    cluster = start_fault_cluster(partition_count=1, has_private_network=True)
    cluster.create_topic(TOPIC, 1, 3)
    connect_client(cluster, 1).find_coordinator("group")
    cluster.wait_until_idle()
    replace_chain("input", [
        f"tcp dport {cluster.get_kafka_port(node_id)} meta length > {MAX_PACKET_SIZE} drop"
        for node_id in cluster.node_ids])
    log_path = tmp_path / "consumer.log"
    log_path.touch()
    consumer = Driver([sys.executable, "-c", CONSUMER_PROGRAM, cluster.bootstrap, TOPIC, log_path,
                       refresh_interval_ms], environment)
    request.addfinalizer(consumer.kill_process)

    cluster.run_dev("kill", wait_until(find_requested_node, "the Metadata request of the join"))
    replace_chain("input", [])
    with check_symptom():
        wait_until(lambda: consumer.get_events("assigned"), "an assignment", 30)
