"""The probe of an idle connection, whose client ID has a newer one, disturbs no stock client."""

import time

import pytest
from confluent_kafka import Producer
from kafka import KafkaProducer

from harness.commands import VRLOG
from harness.upgrade import upgrade_node

pytestmark = pytest.mark.bug(2215)

# Exceeds the delay from which a node checks the client of a batch.
IDLE_DURATION_S = 0.4


def connect_kafka_python(cluster):
    producer = KafkaProducer(bootstrap_servers=cluster.bootstrap, client_id="shared", acks="all")
    return lambda value: producer.send("events", value).get(20)


def connect_librdkafka(cluster, config=None):
    producer = Producer({"bootstrap.servers": cluster.bootstrap, "client.id": "shared",
                         "retries": 0, "linger.ms": 0, **(config or {})})

    def send_value(value):
        errors = []
        producer.produce("events", value, on_delivery=lambda error, _: errors.append(error))
        producer.flush(20)
        assert errors == [None]
    return send_value


@pytest.mark.parametrize("connect_producer", [connect_kafka_python, connect_librdkafka])
def test_idle_producer_with_shared_client_id_gets_no_error(start_fault_cluster, connect_producer):
    cluster = start_fault_cluster(1, 1, 1)
    send_value = connect_producer(cluster)
    for _ in range(3):
        send_value(b"old")
        connect_producer(cluster)(b"new")
        time.sleep(IDLE_DURATION_S)
    assert cluster.consume_lines("events") == ["old", "new"] * 3


@pytest.mark.bug(2235)
def test_probes_over_tls_survive_upgrades(start_cluster):
    cluster = start_cluster(1, "--secure", kafka_security_protocol="SSL")
    cluster.run_admin("topic", "create", "events", "--partitions", 1, "--replicas", 1)
    send_value = connect_librdkafka(cluster, {
        "security.protocol": "SSL", "ssl.ca.location": cluster.tls_directory / "ca.crt"})
    send_value(b"first")
    for _ in range(2):
        upgrade_node(cluster, 1, VRLOG)
        time.sleep(IDLE_DURATION_S)
        send_value(b"probed")
        send_value(b"next")
