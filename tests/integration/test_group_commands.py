"""`group list`, `group delete`, `group reset` to a timestamp, and `--version`."""

import json

from confluent_kafka import Consumer, Producer

from harness.commands import VRLOG, run_command, wait_until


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
