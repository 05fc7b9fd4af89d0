"""The topic, produce, consume, group and upgrade commands."""

import json

import pytest
from confluent_kafka import Consumer

from harness.commands import VRLOG, run_command, wait_until


def test_topic_lifecycle(shared_cluster):
    cluster = shared_cluster
    cluster.create_topic("orders", 2, config={"retention.ms": "2d", "segment.bytes": "16MiB"})
    topic = cluster.query_admin("topic", "describe", "orders")
    assert topic["config"] == {"retention.ms": "172800000", "segment.bytes": "16777216"}
    assert [sorted(partition["replicas"]) for partition in topic["partitions"]] == [[1, 2, 3]] * 2
    assert "exists" in cluster.run_admin("topic", "create", "orders", expected_status=1).stderr

    topic = cluster.query_admin("topic", "alter", "orders", "--partitions", 3,
                                "--config", "segment.bytes=", "--config", "retention.ms=-1")
    assert (topic["partition_count"], topic["config"]) == (3, {"retention.ms": "-1"})
    assert "IN_SYNC_REPLICAS" in cluster.run_admin("topic", "describe", "orders").stdout
    assert "orders" in cluster.run_admin("topic", "list").stdout

    cluster.produce_lines("orders", ["old"])
    cluster.run_admin("topic", "delete", "orders")
    cluster.run_admin("topic", "describe", "orders", expected_status=1)
    cluster.create_topic("orders", 3)
    assert cluster.consume_lines("orders") == []
    assert cluster.query_admin("topic", "describe", "orders")["topic_id"] != topic["topic_id"]


@pytest.mark.parametrize("arguments", [
    ["../path"], ["a\nb"], ["x", "--replicas=5"], ["x", "--config=cleanup.policy=compost"],
    ["x", "--config=retention.ms=soon"], ["x", "--partitions=2000000000"],
])
def test_invalid_topic_is_refused(shared_cluster, arguments):
    shared_cluster.run_admin("topic", "create", *arguments, expected_status=1)
    topics = shared_cluster.query_admin("topic", "list")["topics"]
    assert arguments[0] not in [topic["name"] for topic in topics]


def test_lines_are_returned_unchanged(shared_cluster):
    shared_cluster.create_topic("lines")
    lines = ["", " a\tb ", "é\0", "x" * 1_000_000, *[""] * 100_000, "no final newline"]
    shared_cluster.run_client("produce", "lines", input_text="\n".join(lines))
    assert shared_cluster.consume_lines("lines") == lines
    assert shared_cluster.consume_lines("lines", "--from=1", "--count=2") == lines[1:3]
    assert shared_cluster.consume_lines("lines", "--from=1h", "--count=2") == lines[:2]
    assert shared_cluster.consume_lines("lines", "--from=latest") == []


def test_produce_reports_how_many_lines_precede_a_failure(shared_cluster):
    shared_cluster.create_topic("limit", config={"max.message.bytes": 1_000_000})
    result = shared_cluster.run_client("produce", "limit", input_text="a\n" + "x" * 1_000_001,
                                       expected_status=1)
    assert "line 2 exceeds" in result.stderr and "the first 1 lines" in result.stderr
    assert shared_cluster.consume_lines("limit") == ["a"]


@pytest.mark.parametrize("command", ["produce", "consume"])
def test_missing_topic_is_an_error(shared_cluster, command):
    assert "does not exist" in shared_cluster.run_client(command, "none", expected_status=1).stderr


def test_keys_select_the_same_partitions_as_librdkafka_murmur2(shared_cluster):
    shared_cluster.create_topic("keyed", 7)
    lines = [f"{'é' * (index % 5)}{index}:value" for index in range(200)]
    shared_cluster.produce_lines("keyed", lines, "--key-separator=:")
    run_command("kcat", "-P", "-b", shared_cluster.bootstrap, "-t", "keyed", "-K:",
                "-Xpartitioner=murmur2", input_text="\n".join(lines) + "\n")
    records = list(map(json.loads, shared_cluster.consume_lines("keyed", "--json")))
    assert len(records) == 400
    assert len({(record["key"], record["partition"]) for record in records}) == 200


def test_large_keyed_input_keeps_the_order_of_each_key(shared_cluster):
    shared_cluster.create_topic("bulk", 50)
    lines = [f"{index % 997}:{index:040}" for index in range(100_000)]
    shared_cluster.produce_lines("bulk", lines, "--key-separator=:")
    consumed_lines = shared_cluster.consume_lines("bulk", "--key-separator=:")
    for unsorted_lines in (lines, consumed_lines):
        unsorted_lines.sort(key=lambda line: line.partition(":")[0])
    assert consumed_lines == lines


def test_produce_keeps_batches_below_the_limit_of_the_topic(shared_cluster):
    shared_cluster.run_admin("topic", "create", "small", "--partitions=1", "--replicas=3",
                             "--config=max.message.bytes=2000")
    lines = list(map(str, range(5000)))
    shared_cluster.produce_lines("small", lines)
    assert shared_cluster.consume_lines("small") == lines


def test_json_records_include_headers_and_null_keys(shared_cluster):
    shared_cluster.create_topic("json")
    run_command("kcat", "-P", "-b", shared_cluster.bootstrap, "-t", "json", '-Ha="1"', "-Hb",
                input_text='"é"\t\\\n')
    [record] = map(json.loads, shared_cluster.consume_lines("json", "--json"))
    assert record.pop("timestamp") > 0
    assert record == {"partition": 0, "offset": 0, "key": None, "value": '"é"\t\\',
                      "headers": [{"key": "a", "value": '"1"'}, {"key": "b", "value": None}]}


def test_group_reset_moves_offsets_and_describe_shows_lag(shared_cluster):
    cluster = shared_cluster
    cluster.create_topic("jobs")
    cluster.produce_lines("jobs", list("abcde"))
    cluster.run_client("group", "describe", "workers", expected_status=1)
    reset = ("group", "reset", "workers", "--topic=jobs")
    assert "does not exist" in cluster.run_client(*reset, "--to=3", expected_status=1).stderr
    assert "[0, 5]" in cluster.run_client(*reset, "--to=6", "--create", expected_status=1).stderr
    cluster.run_client("group", "describe", "workers", expected_status=1)
    cluster.run_client(*reset, "--to=1", "--create")
    cluster.run_client(*reset, "--to=3")
    assert "beyond" in cluster.run_client("consume", "jobs", "--from=6", expected_status=1).stderr

    group = json.loads(cluster.run_client("group", "describe", "workers", "--json").stdout)
    assert group["offsets"] == [
        {"topic": "jobs", "partition": 0, "offset": 3, "end_offset": 5, "lag": 2}]
    wait_until(lambda: "workers" in cluster.run_client("group", "list").stdout, "the group")
    kcat = run_command("kcat", "-b", cluster.bootstrap, "-c2", "-G", "workers", "jobs")
    assert kcat.stdout == "d\ne\n"


def test_group_lag_includes_partitions_without_a_commit(shared_cluster):
    def list_lags(group):
        result = cluster.run_client("group", "describe", group, "--json")
        return [(row["offset"], row["lag"]) for row in json.loads(result.stdout)["offsets"]]

    cluster = shared_cluster
    cluster.create_topic("tasks", 2)
    cluster.produce_lines("tasks", list("abc"), "--partition=0")
    cluster.produce_lines("tasks", list("abcd"), "--partition=1")
    cluster.run_client("group", "reset", "partial", "--topic=tasks", "--partition=0", "--to=1",
                       "--create")
    assert list_lags("partial") == [(1, 2), (None, 4)]

    consumer = Consumer({"bootstrap.servers": cluster.bootstrap, "group.id": "uncommitted",
                         "enable.auto.commit": False})
    consumer.subscribe(["tasks"])
    wait_until(lambda: consumer.poll(0.1) or consumer.assignment(), "the assignment")
    assert list_lags("uncommitted") == [(None, 3), (None, 4)]
    consumer.close()


def test_upgrade_commands_control_permits_and_name_rollback_targets(shared_cluster):
    version = json.loads(run_command(VRLOG, "version", "--json").stdout)
    assert "paused" in shared_cluster.run_admin("upgrade", "pause").stdout
    status = shared_cluster.query_admin("upgrade", "status")
    assert status["is_paused"] and version["version"] in status["rollback_releases"]
    shared_cluster.run_admin("upgrade", "abort")
    assert not shared_cluster.query_admin("upgrade", "resume")["is_paused"]
    output = shared_cluster.run_admin("upgrade", "finalize").stdout
    assert output == f"Format version {version['max_format_version']} is active.\n"


@pytest.mark.parametrize("command, message", [
    ("topic create any --config=retention.ms=30d --config=retention.ms=30", "two values"),
    ("topic alter any --force", "pass --partitions"),
    ("node confirm-restore", "no replica waits"),
    ("node resolve-forks", "no replica waits")])
def test_command_without_a_clear_effect_fails(shared_cluster, command, message):
    assert message in shared_cluster.run_admin(*command.split(), expected_status=1).stderr


def test_status_names_a_sealed_partition(shared_cluster):
    shared_cluster.create_topic("closed", 2)
    shared_cluster.run_admin("partition", "seal", "closed", 1, "--force")
    assert "appends, such as closed/1" in shared_cluster.run_admin("cluster", "status").stdout
    shared_cluster.run_admin("topic", "delete", "closed")
    assert "sealed" not in shared_cluster.run_admin("cluster", "status").stdout
