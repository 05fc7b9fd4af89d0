"""`vrlog top`, and the metrics of topics and consumer groups."""

import contextlib
import json
import os
import pty
import subprocess
import time

import pytest

from harness.admin_http import read_metrics, send_request
from harness.clients.transactions import create_transactional_producer, write_transaction
from harness.commands import SOURCE_DIRECTORY, VRLOG, run_command, wait_until
from kafka import KafkaConsumer, OffsetAndMetadata, TopicPartition

UNUSUAL_NAME = 'a"\\\n\x1b[2J'


def list_reported_nodes(cluster):
    top = cluster.query_admin("top", "--limit=100", node_id=1)
    return sorted(node["node_id"] for node in top["nodes"])


def sum_metric(cluster, name):
    return sum(read_metrics(address).get(name, 0) for address in cluster.admin.split(","))


def test_attributes_traffic_to_topic_partition_user_and_client(start_cluster, tmp_path):
    def get_top_with_traffic():
        cluster.produce_lines("events", ["a" * 1000] * 100, "--partition=2", *credentials)
        cluster.consume_lines("events", "--count=1", *credentials)
        top = cluster.query_admin("top")
        return top["appended_bytes_per_second"] and top["fetched_bytes_per_second"] and top

    cluster = start_cluster(kafka_security_protocol="SASL_PLAINTEXT")
    (tmp_path / "password").write_text("correct horse")
    credentials = ("--user=ann", "--password-file", tmp_path / "password")
    cluster.run_admin("user", "set", "ann", *credentials[1:])
    cluster.run_admin("user", "grant", "ann", "read", "write", "--prefix=events")
    cluster.create_topic("events", 3)
    top = wait_until(get_top_with_traffic, "traffic in both directions")
    rates = {key: value for key, value in top.items() if key.endswith("_per_second")}
    (topic,), (partition,), (user,), (client,) = (
        top[name] for name in ("topics", "partitions", "users", "clients"))
    assert topic == {"topic": "events", **rates}
    assert partition == {**topic, "partition": 2}
    assert user == pytest.approx({"user": "ann", **rates}, abs=3)
    assert client == {**user, "client_id": "vrlog"}
    assert 980 < rates["appended_bytes_per_second"] / rates["appended_records_per_second"] < 1100


def test_metrics_and_top_agree_with_group_list(shared_cluster):
    cluster = shared_cluster
    cluster.create_topic("orders", 2)
    cluster.produce_lines("orders", ["a"] * 100, "--partition=0")
    cluster.produce_lines("orders", ["a"] * 7, "--partition=1")
    with contextlib.closing(KafkaConsumer(bootstrap_servers=cluster.bootstrap, api_version=(2, 5),
                                          group_id=UNUSUAL_NAME)) as consumer:
        consumer.commit({TopicPartition("orders", 0): OffsetAndMetadata(40, "")})
    (group,) = json.loads(cluster.run_client("group", "list", "--json").stdout)["groups"]
    assert group["lag"] == 67
    wait_until(lambda: cluster.query_admin("top")["groups"] == [{"group": UNUSUAL_NAME, "lag": 67}],
               "the lag")
    assert r'"a\"\\\n\x1b[2J"  67' in cluster.run_admin("top").stdout

    wait_until(lambda: sum_metric(
        cluster, 'vrlog_topic_appended_records_total{topic="orders"}') == 107, "the record count")
    assert sum_metric(cluster, 'vrlog_consumer_group_lag_records{group="a\\"\\\\\\n\x1b[2J"}') == 67
    assert (sum_metric(cluster, 'vrlog_topic_appended_bytes_total{topic="orders"}')
            == sum_metric(cluster, "vrlog_appended_bytes_total"))
    wait_until(lambda: sum_metric(cluster, 'vrlog_topic_stored_bytes{topic="orders"}')
               == sum_metric(cluster, "vrlog_stored_bytes") > 0, "the topic's size")
    for address in cluster.admin.split(","):
        run_command(SOURCE_DIRECTORY / "build/tools/promtool", "check", "metrics",
                    input_text=send_request(address, "GET", "/metrics")[1])

    cluster.run_admin("topic", "delete", "orders")
    wait_until(lambda: not any("orders" in name for address in cluster.admin.split(",")
                               for name in read_metrics(address)), "the topic's series to end")


def test_refreshes_on_a_terminal_and_refuses_a_high_limit(shared_cluster):
    assert "limit=101" in shared_cluster.run_admin("top", "--limit=101", expected_status=1).stderr
    reader, writer = pty.openpty()
    with open(reader, "rb", 0) as terminal, subprocess.Popen(
            [VRLOG, "top", "--admin", shared_cluster.admin], stdout=writer) as process:
        os.close(writer)
        try:
            output = b""
            while output.count(b"\x1b[H") < 2:
                output += terminal.read(4096)
        finally:
            process.kill()
    assert b"of 3 nodes" in output


def test_failed_relay_hides_no_other_node(start_cluster):
    cluster = start_cluster(17, shard_count=1)
    wait_until(lambda: list_reported_nodes(cluster) == cluster.node_ids, "all nodes")
    # Node 6 is the relay of nodes 7 to 9.
    cluster.run_dev("kill", 6)
    nodes = wait_until(lambda: 6 not in (ids := list_reported_nodes(cluster)) and ids, "a survey")
    assert nodes == [node_id for node_id in cluster.node_ids if node_id != 6]
    wait_until(lambda: "Without node 6: down" in cluster.run_admin("top").stdout, "the reason")


@pytest.mark.bug(2225)
def test_lag_in_seconds_of_a_transactional_topic_skips_markers(start_cluster):
    def get_lag_seconds():
        return read_metrics(cluster.admin).get(
            'vrlog_consumer_group_topic_lag_seconds{group="readers",topic="orders"}', -1)

    cluster = start_cluster(1)
    cluster.create_topic("orders", replica_count=1)
    producer = create_transactional_producer(cluster.bootstrap, "billing")
    producer.list_topics("orders", 60)
    write_transaction(producer, "orders", ["read"])
    cluster.run_client("group", "reset", "readers", "--create", "--topic=orders", "--to=1")
    wait_until(lambda: get_lag_seconds() == 0, "no lag in front of the last marker")
    producer.begin_transaction()
    producer.produce("orders", "unread", timestamp=int(time.time() - 3600) * 1000)
    producer.commit_transaction(60)
    wait_until(lambda: get_lag_seconds() >= 3600, "the age of the record behind the marker")
