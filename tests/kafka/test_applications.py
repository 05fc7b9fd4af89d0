"""Streams, Connect and MirrorMaker 2 of the Kafka 4 distribution in KAFKA_HOME, through a crash
and a roll of the cluster."""

import collections
import contextlib
import json
import os
import subprocess
import time
import urllib.request
from pathlib import Path

import pytest
from confluent_kafka import Producer
from kafka import TopicPartition

from harness.commands import VRLOG, copy_as_new_build, wait_until
from harness.mirroring import open_consumer
from harness.upgrade import upgrade_node

TIMEOUT_S = 240
KEYS = [f"truck-{index}" for index in range(20)]
CONVERTER = "org.apache.kafka.connect.json.JsonConverter"


@pytest.fixture
def start_java(tmp_path):
    """Starts programs that end with the test. Their output is in java.log."""
    libraries = Path(os.environ["KAFKA_HOME"]) / "libs"
    assert libraries.is_dir(), "KAFKA_HOME must name a Kafka 4 distribution"

    def start(*arguments):
        process = cleanup.enter_context(subprocess.Popen(
            ["java", "-Xmx512m", "-cp", f"{libraries}/*", *map(str, arguments)], stdout=log,
            stderr=log, cwd=tmp_path))
        cleanup.callback(process.kill)
        return process

    with (tmp_path / "java.log").open("w") as log, contextlib.ExitStack() as cleanup:
        yield start


def write_properties(path, properties):
    path.write_text("".join(f"{key}={value}\n" for key, value in properties.items()))
    return path


def list_topics(cluster):
    return {topic["name"]: topic for topic in cluster.query_admin("topic", "list")["topics"]}


def read_table(cluster, topic):
    if topic not in list_topics(cluster):
        return {}
    lines = cluster.consume_lines(topic, "--key-separator", "=")
    return dict(line.split("=", 1) for line in lines)


def write_round(cluster, value, timestamp_ms=0, keys=KEYS):
    producer = Producer({"bootstrap.servers": cluster.bootstrap, "enable.idempotence": True})
    for key in keys:
        producer.produce("events", value, key, timestamp=timestamp_ms)
    assert producer.flush(TIMEOUT_S) == 0


def compact_topics(cluster):
    """Returns once a compacted topic has been compacted, which by default would take minutes."""
    for name, topic in list_topics(cluster).items():
        if "compact" in topic["config"].get("cleanup.policy", ""):
            cluster.run_admin("topic", "alter", name, "--config", "max.compaction.lag.ms=1")
    wait_until(lambda: list(cluster.directory.glob("node-*/data/*/*/segments/*.range")),
               "a range file")


def disrupt_cluster(cluster, directory):
    """Kills and starts each node, and then upgrades each to another build."""
    for node_id in cluster.node_ids:
        cluster.run_dev("kill", node_id)
        cluster.run_dev("start", node_id)
        cluster.wait_until_healthy()
    copy_as_new_build(VRLOG, binary := directory / "next-vrlog")
    for node_id in cluster.node_ids:
        upgrade_node(cluster, node_id, binary)


@pytest.mark.parametrize("guarantee", ["at_least_once", "exactly_once_v2"])
def test_streams_restores_a_table_and_a_windowed_count(cluster, start_java, tmp_path, guarantee):
    for topic in ("events", "totals", "windows"):
        cluster.create_topic(topic, 2)
    # All records lie in one window.
    timestamp_ms = int(time.time() * 1000)

    def start_application(state_name):
        return start_java(Path(__file__).with_name("CountingApplication.java"), cluster.bootstrap,
                          tmp_path / state_name, guarantee)

    def count_round(keys):
        write_round(cluster, "position", timestamp_ms, keys)
        counts.update(keys)
        expected = {key: str(count) for key, count in counts.items()}
        for topic in ("totals", "windows"):
            wait_until(lambda: read_table(cluster, topic) == expected, f"the counts in {topic}",
                       TIMEOUT_S)

    counts = collections.Counter()
    application = start_application("first-state")
    count_round(KEYS)
    # The counts of the other keys then remain only in range files.
    count_round(KEYS[:10])
    compact_topics(cluster)
    disrupt_cluster(cluster, tmp_path)
    count_round(KEYS[:10])
    application.terminate()
    application.wait(TIMEOUT_S)
    start_application("second-state")
    count_round(KEYS)


def test_connect_restores_its_connectors_and_offsets(cluster, start_java, tmp_path, base_port):
    url = f"http://127.0.0.1:{base_port}"
    properties = write_properties(tmp_path / "worker.properties", {
        "bootstrap.servers": cluster.bootstrap, "group.id": "connect", "listeners": url,
        "key.converter": CONVERTER, "value.converter": CONVERTER,
        **{f"{name}.storage.topic": f"connect-{name}" for name in ("config", "offset", "status")}})

    def call_worker(path, method="GET", body=None):
        request = urllib.request.Request(url + path, body and json.dumps(body).encode(),
                                         {"Content-Type": "application/json"}, method=method)
        with contextlib.suppress(OSError), urllib.request.urlopen(request, timeout=30) as response:
            return json.load(response)
        return None

    def get_heartbeat_end():
        with open_consumer(cluster) as consumer:
            return consumer.end_offsets([TopicPartition("heartbeats", 0)]).popitem()[1]

    def wait_for_heartbeats():
        wait_until(lambda: "heartbeats" in list_topics(cluster), "the topic", TIMEOUT_S)
        # The topic is compacted, and all heartbeats have one key.
        end_offset = get_heartbeat_end()
        wait_until(lambda: get_heartbeat_end() > end_offset + 1, "heartbeats", TIMEOUT_S)

    worker_class = "org.apache.kafka.connect.cli.ConnectDistributed"
    worker = start_java(worker_class, properties)
    bytes_converter = "org.apache.kafka.connect.converters.ByteArrayConverter"
    config = {"connector.class": "org.apache.kafka.connect.mirror.MirrorHeartbeatConnector",
              "source.cluster.alias": "a", "target.cluster.alias": "b",
              "target.cluster.bootstrap.servers": cluster.bootstrap,
              "key.converter": bytes_converter, "value.converter": bytes_converter}
    wait_until(lambda: call_worker("/connectors/beat/config", "PUT", config), "the connector",
               TIMEOUT_S)
    wait_for_heartbeats()
    disrupt_cluster(cluster, tmp_path)
    wait_for_heartbeats()
    worker.terminate()
    worker.wait(TIMEOUT_S)
    compact_topics(cluster)
    start_java(worker_class, properties)
    wait_for_heartbeats()
    assert call_worker("/connectors") == ["beat"]
    assert call_worker("/connectors/beat/offsets")["offsets"]


def test_mirror_maker_copies_a_compacted_topic(start_cluster, start_java, tmp_path):
    source, target = start_cluster(), start_cluster()
    source.create_topic("events", 2, config={"cleanup.policy": "compact"})
    start_java("org.apache.kafka.connect.mirror.MirrorMaker", write_properties(
        tmp_path / "mirror.properties",
        {"clusters": "a, b", "a.bootstrap.servers": source.bootstrap,
         "b.bootstrap.servers": target.bootstrap, "a->b.enabled": "true"}))

    def copy_round(value, keys=KEYS):
        write_round(source, value, keys=keys)
        expected.update(dict.fromkeys(keys, value))
        wait_until(lambda: read_table(target, "a.events") == expected,
                   f"value={value} in the target", TIMEOUT_S)

    expected = {}
    copy_round("first")
    copy_round("second", KEYS[:10])
    copy = list_topics(target)["a.events"]
    assert (copy["replica_count"], copy["config"]["cleanup.policy"]) == (3, "compact")
    for cluster in (source, target):
        compact_topics(cluster)
        disrupt_cluster(cluster, cluster.directory)
    copy_round("third")
