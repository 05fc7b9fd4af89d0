"""The `group` commands, OffsetDelete, and `--version`."""

import json
import socket

from confluent_kafka import Consumer, Producer
from kafka.protocol.api import Request, Response
from kafka.protocol.types import Array, Int16, Int32, Schema, String

from harness.commands import VRLOG, run_command, wait_until
from harness.kafka_requests import read_response, write_request

UNKNOWN_TOPIC_OR_PARTITION, GROUP_ID_NOT_FOUND, GROUP_SUBSCRIBED_TO_TOPIC = 3, 69, 86


class OffsetDeleteResponse(Response):
    API_KEY, API_VERSION = 47, 0
    SCHEMA = Schema(("error", Int16), ("throttle_time_ms", Int32), ("topics", Array(
        ("name", String()), ("partitions", Array(("index", Int32), ("error", Int16))))))


class OffsetDeleteRequest(Request):
    API_KEY, API_VERSION, RESPONSE_TYPE = 47, 0, OffsetDeleteResponse
    SCHEMA = Schema(("group_id", String()),
                    ("topics", Array(("name", String()), ("partitions", Array(Int32)))))


def delete_offsets(cluster, group, topics):
    host, port = cluster.bootstrap.split(",")[0].split(":")
    request = OffsetDeleteRequest(group, topics)
    with socket.create_connection((host, port)) as connection:
        write_request(connection, request)
        return read_response(connection, request)


def list_offsets(description):
    return [partition["offset"] for partition in description["offsets"]]


def query_group(cluster, *arguments):
    return json.loads(cluster.run_client("group", *arguments, "--json").stdout)


def list_lags(cluster):
    return {group["name"]: group["lag"] for group in query_group(cluster, "list")["groups"]}


def test_list_shows_the_total_lag_of_every_group(shared_cluster):
    cluster = shared_cluster
    cluster.create_topic("listed", 2)
    cluster.produce_lines("listed", list("abc"), "--partition=0")
    cluster.produce_lines("listed", list("abcd"), "--partition=1")
    for group, position in (("slow", "1"), ("fast", "latest")):
        query_group(cluster, "reset", group, "--topic=listed", "--create", "--to", position)
    wait_until(lambda: list_lags(cluster).items() >= {("slow", 5), ("fast", 0)}, "the lags")
    assert cluster.run_client("group", "list").stdout.split()[:3] == ["NAME", "STATE", "LAG"]


def test_delete_refuses_a_group_with_members_and_prints_the_offsets(shared_cluster):
    cluster = shared_cluster
    cluster.create_topic("jobs")
    cluster.produce_lines("jobs", list("abc"))
    query_group(cluster, "reset", "workers", "--topic=jobs", "--create", "--to=2")
    consumer = Consumer({"bootstrap.servers": cluster.bootstrap, "group.id": "workers",
                         "enable.auto.commit": False})
    consumer.subscribe(["jobs"])
    wait_until(lambda: consumer.poll(0.1) or consumer.assignment(), "the assignment")
    command = ("group", "delete", "workers")
    assert "stop its consumers" in cluster.run_client(*command, expected_status=1).stderr
    consumer.close()
    wait_until(lambda: not query_group(cluster, "describe", "workers")["members"], "no members")

    assert query_group(cluster, "delete", "workers")["previous_offsets"] == [
        {"topic": "jobs", "partition": 0, "offset": 2}]
    assert "does not exist" in cluster.run_client(*command, expected_status=1).stderr
    wait_until(lambda: "workers" not in list_lags(cluster), "the deletion")


def test_undelete_restores_offsets_and_keeps_later_commits_unless_forced(shared_cluster):
    cluster = shared_cluster
    cluster.create_topic("restored", 2)
    for partition in (0, 1):
        cluster.produce_lines("restored", list("abc"), f"--partition={partition}")
    reset = ("reset", "slipped", "--topic=restored", "--create")
    query_group(cluster, *reset, "--to=2")
    undelete = ("group", "undelete", "slipped")
    assert "no deleted offsets" in cluster.run_client(*undelete, expected_status=1).stderr
    query_group(cluster, "delete", "slipped")
    query_group(cluster, *reset, "--partition=1", "--to=3")
    assert list_offsets(query_group(cluster, "undelete", "slipped")) == [2, 3]
    assert "--force" in cluster.run_client(*undelete, expected_status=1).stderr
    assert list_offsets(query_group(cluster, "undelete", "slipped", "--force")) == [2, 2]
    assert [name for name in list_lags(cluster) if "slipped" in name] == ["slipped"]


def test_offset_delete_spares_subscribed_topics_and_can_be_undone(shared_cluster):
    cluster = shared_cluster
    for topic in ("pruned-a", "pruned-b"):
        cluster.create_topic(topic, 2)
        query_group(cluster, "reset", "pruned", "--topic", topic, "--create", "--to=0")
    assert delete_offsets(cluster, "absent", [("pruned-a", [0])]).error == GROUP_ID_NOT_FOUND
    consumer = Consumer({"bootstrap.servers": cluster.bootstrap, "group.id": "pruned"})
    consumer.subscribe(["pruned-a"])
    wait_until(lambda: consumer.poll(0.1) or consumer.assignment(), "the assignment")
    response = delete_offsets(cluster, "pruned", [("pruned-a", [0]), ("pruned-b", [1, 2])])
    consumer.close()
    assert response.topics == [("pruned-a", [(0, GROUP_SUBSCRIBED_TO_TOPIC)]),
                               ("pruned-b", [(1, 0), (2, UNKNOWN_TOPIC_OR_PARTITION)])]
    wait_until(lambda: not query_group(cluster, "describe", "pruned")["members"], "no members")
    assert list_offsets(query_group(cluster, "describe", "pruned")) == [0, 0, 0, None]
    assert list_offsets(query_group(cluster, "undelete", "pruned")) == [0, 0, 0, 0]


def test_reset_accepts_a_timestamp_with_a_time_zone(shared_cluster):
    cluster = shared_cluster
    cluster.create_topic("timed", config={"retention.ms": -1})
    producer = Producer({"bootstrap.servers": cluster.bootstrap})
    for index in range(3):
        # The first timestamp is 2020-01-01T00:00:00Z.
        producer.produce("timed", "value", timestamp=1_577_836_800_000 + 1000 * index)
    assert producer.flush(60) == 0
    reset = ("reset", "replay", "--topic=timed", "--create", "--to")
    for position, expected_offset in (
            ("2020-01-01T00:00:01Z", 1), ("2020-01-01T02:00:01.001+02:00", 2),
            ("2020-01-02T00:00:00Z", 3), ("1969-12-31T23:59:59.999Z", 0)):
        assert query_group(cluster, *reset, position)["offsets"][0]["offset"] == expected_offset
    for position in ("2020-01-01T00:00:01", "2020-02-30T00:00:00Z"):
        result = cluster.run_client("group", *reset, position, expected_status=1)
        assert "a timestamp such as" in result.stderr


def test_version_flag_equals_the_version_command():
    assert run_command(VRLOG, "--version").stdout == run_command(VRLOG, "version").stdout
