"""TLS, SASL and rights, with stock clients."""

import pytest

from harness.clients.kafka_clients import make_values

MECHANISMS = ["PLAIN", "SCRAM-SHA-256", "SCRAM-SHA-512"]
PASSWORD = "correct horse, battery=staple"


@pytest.fixture(scope="module")
def secure_cluster(start_shared_cluster):
    cluster = start_shared_cluster(3, "--secure")
    cluster.run_admin("user", "set", "fleet", "--password-file", "/dev/stdin", input_text=PASSWORD)
    cluster.run_admin("user", "grant", "fleet", "read", "write", "--prefix", "fleet-")
    cluster.run_admin("user", "grant", "fleet", "read", "--resource", "group", "--prefix", "fleet-")
    return cluster


def make_security(cluster, mechanism=MECHANISMS[-1], password=PASSWORD):
    return {"mechanism": mechanism, "user": "fleet", "password": password,
            "ca_file": str(cluster.tls_directory / "ca.crt")}


@pytest.mark.parametrize("client, mechanism", [
    *((client, mechanism)
      for client in ("confluent", "confluent-current", "kafka-python", "kafkajs")
      for mechanism in MECHANISMS),
    # sarama includes no SCRAM implementation.
    ("sarama", "PLAIN"),
])
def test_authenticates(secure_cluster, client, mechanism, produce_values, expect_records):
    topic = f"fleet-{client}-{mechanism}"
    secure_cluster.create_topic(topic, 3)
    security = make_security(secure_cluster, mechanism)
    records = produce_values(secure_cluster, client, topic, make_values(range(20)),
                             security=security)
    expect_records(secure_cluster, client, topic, records, security=security)


@pytest.mark.parametrize("mechanism", MECHANISMS)
def test_refuses_wrong_password(secure_cluster, mechanism, start_driver):
    producer = start_driver(secure_cluster, "kafkajs", "produce_records", "fleet-any", "none",
                            security=make_security(secure_cluster, mechanism, "wrong password"))
    assert producer.finish_process() != 0
    logs = "".join(map(secure_cluster.read_log, secure_cluster.node_ids))
    assert "authentication of user=fleet failed" in logs
    assert "wrong password" not in logs and PASSWORD not in logs


def test_denies_other_topics_and_groups(secure_cluster, start_driver):
    for topic in ("private", "fleet-shared"):
        secure_cluster.create_topic(topic, 3)
    security = make_security(secure_cluster)
    producer = start_driver(secure_cluster, "confluent", "produce_records", "private", "none",
                            security=security)
    producer.write_lines(["value"])
    producer.finish_process()
    assert "TOPIC_AUTHORIZATION_FAILED" in producer.get_events("failed")[0]["error"]

    consumer = start_driver(secure_cluster, "confluent", "consume_records", "fleet-shared",
                            "private", security=security)
    consumer.wait_for_events("failed")
    assert "GROUP_AUTHORIZATION_FAILED" in consumer.get_events("failed")[0]["error"]
