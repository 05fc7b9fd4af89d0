"""What a mirror copies, and what it refuses."""

import itertools
import types

import confluent_kafka
import pytest

from harness.commands import VRLOG, run_command, wait_until
from harness.mirroring import (TOPIC, Follower, assert_refuses_producers, commit_offsets,
                               get_refusal, make_lines, open_consumer, read_commits, read_records,
                               read_values, run_mirror, wait_for_copy)
from harness.mock_kafka import MockLog


@pytest.mark.parametrize("timestamp_type, codec", [("CreateTime", "none"), ("CreateTime", "zstd"),
                                                   ("LogAppendTime", "lz4")])
def test_copies_records_exactly(source, target, timestamp_type, codec):
    source.create_topic(TOPIC, 3, 1, {"message.timestamp.type": timestamp_type})
    producer = confluent_kafka.Producer({"bootstrap.servers": source.bootstrap,
                                         "compression.type": "gzip", "message.max.bytes": 1 << 24})
    for index, (key, value, header) in enumerate(itertools.product([None, b"", b"\0\xff"],
                                                                   repeat=3)):
        producer.produce(TOPIC, value, key, index % 2, timestamp=10 ** (4 + index % 9),
                         headers=[("h", header), ("", b"x"), ("h", b"y")][:index % 4])
        if index % 10 == 9:
            producer.flush()
    # Only compression brings it below max.message.bytes.
    producer.produce(TOPIC, bytes(1_100_000), partition=1)
    producer.flush()
    source.run_client("partition", "delete-records", TOPIC, 0, "--before", 3)
    run_mirror(source, target, "--compression", codec)
    assert len(read_records(source)) == 25
    assert read_records(target) == read_records(source)


def test_copies_more_than_librdkafka_queues(source, start_cluster):
    target = start_cluster(1, wal_size="4MiB")
    source.create_topic(TOPIC, 1, 1)
    source.produce_lines(TOPIC, lines := make_lines("value", 400_000))
    run_mirror(source, target)
    assert target.consume_lines(TOPIC) == lines


def test_copies_from_librdkafka_mock_into_empty_topic(target):
    producer = confluent_kafka.Producer({"test.mock.num.brokers": 3})
    for index in range(20):
        producer.produce(TOPIC, b"value", partition=index % 4, headers=[("null", None)])
    assert producer.flush(60) == 0
    broker = producer.list_topics().brokers[1]
    broker.bootstrap = f"{broker.host}:{broker.port}"
    target.create_topic(TOPIC, 2, 1)
    assert "no topic setting is copied" in run_mirror(broker, target, "--skip-groups").stderr
    assert "lacks ListGroups" in get_refusal(broker, target)
    assert [(record[0], record[1], record[6]) for record in read_records(target)] == [
        (index, offset, [("null", None)]) for index in range(4) for offset in range(5)]
    assert_refuses_producers(target)


def test_follows_partitions_settings_and_commits(source, target):
    source.create_topic(TOPIC, 1, 1)
    source.produce_lines(TOPIC, make_lines("first", 10))
    with Follower(source, target, "--config=retention.ms=365d"):
        for offset in (8, 2):
            commit_offsets(source, "billing", {0: offset})
            wait_until(lambda: read_commits(target, "billing") == {0: offset}, "the commit")
        source.run_admin("topic", "alter", TOPIC, "--partitions=2", "--config=segment.ms=5000")
        source.produce_lines(TOPIC, ["second"], "--partition", 1)
        wait_for_copy(source, target)
        wait_until(lambda: target.query_admin("topic", "describe", TOPIC)["config"] == {
            "retention.ms": "31536000000", "segment.ms": "5000"}, "the settings")


def test_keeps_commits_of_target_consumers(kafka, target):
    kafka.topics[TOPIC] = [log := MockLog()]
    log.append_values([b"value"] * 10)
    run_mirror(kafka, target)
    commit_offsets(target, "moved", {0: 9})
    kafka.commits = {"moved": {0: 4}, "running": {0: 4}, "ahead": {0: 50}}
    with open_consumer(target, group_id="running", session_timeout_ms=120_000) as consumer:
        consumer.subscribe([TOPIC])
        wait_until(lambda: consumer.poll(10) or consumer.assignment(), "an assignment")
        assert 'group "running" has members' in get_refusal(kafka, target)
    assert [read_commits(target, group) for group in kafka.commits] == [{0: 9}, {}, {0: 10}]


def test_renumbers_compacted_topic(kafka, target):
    kafka.topics[TOPIC] = [log := MockLog(100)]
    kafka.settings = {"cleanup.policy": "compact", "retention.ms": "1000"}
    log.append_values([b"a", b"b", b"c"], offset_step=10)
    expected = {50: 0, 100: 0, 101: 1, 110: 1, 111: 2, 121: 3}
    kafka.commits = {f"at-{offset}": {0: offset} for offset in expected}
    run_mirror(kafka, target, "--renumber")
    assert [(record[1], record[6]) for record in read_records(target)] == [
        (index, [("vrlog.source.offset", b"1%d0" % index)]) for index in range(3)]
    assert {offset: read_commits(target, f"at-{offset}")[0] for offset in expected} == expected
    assert target.query_admin("topic", "describe", TOPIC)["config"] == {"retention.ms": "-1"}

    # Compaction removes the last record that was copied.
    log.append_values([b"d"])
    del log.batches[0]
    run_mirror(kafka, target, "--renumber")
    assert read_values(target) == list(enumerate([b"a", b"b", b"c", b"d"]))
    target.run_client("partition", "delete-records", TOPIC, 0, "--before", 4)
    log.append_values([b"e"])
    run_mirror(kafka, target, "--renumber")
    assert read_values(target) == [(4, b"e")]


def test_refuses_or_renumbers_transactions_below_format_8(kafka, target):
    target.run_admin("upgrade", "revert", "--format-version=7")
    kafka.topics[TOPIC] = [log := MockLog()]
    log.append_values([b"plain"])
    run_mirror(kafka, target)
    log.append_transaction([b"committed"], is_committed=True)
    # The marker at offset 2 is the end of the log.
    assert "offset=2 holds no record" in get_refusal(kafka, target)
    log.append_transaction([b"aborted"], is_committed=False)
    log.append_transaction([b"last"], is_committed=True)
    kafka.commits = {"middle": {0: 3}, "end": {0: 7}}
    run_mirror(kafka, target, "--renumber")
    assert read_values(target) == list(enumerate([b"plain", b"committed", b"last"]))
    assert [read_commits(target, group) for group in kafka.commits] == [{0: 2}, {0: 3}]


def test_uses_tls_and_sasl_on_both_sides(start_cluster, tmp_path):
    source, target = start_cluster(1, "--secure"), start_cluster(1, "--secure")
    credentials = {}
    for cluster, rights in ((source, ["read"]), (target, ["read", "write"])):
        (password_file := cluster.directory / "password").write_text(cluster.directory.name)
        for user in ("mirror", "writer"):
            cluster.run_admin("user", "set", user, "--password-file", password_file)
        cluster.run_admin("user", "grant", "mirror", *rights, "--name", TOPIC)
        cluster.run_admin("user", "grant", "mirror", "read", "--resource=group", "--prefix=b")
        credentials[cluster] = ["--tls-ca-file", cluster.tls_directory / "ca.crt",
                                "--password-file", password_file, "--user"]
    source.create_topic(TOPIC, 1, 1)
    source.run_admin("user", "grant", "writer", "write", "--name", TOPIC)
    source.produce_lines(TOPIC, ["a", "b"], *credentials[source], "writer")
    source.run_client("group", "reset", "billing", "--create", "--topic", TOPIC, "--to=1",
                      *credentials[source], "mirror")
    arguments = [*credentials[target], "mirror", "--listed-groups",
                 "--tls-certificate-file", target.tls_directory / "admin.crt"]
    source_arguments = ["--from-tls-ca-file", source.tls_directory / "ca.crt", "--from-user=mirror",
                        "--from-password-file"]
    assert '"vrlog-mirror"' in get_refusal(source, target, *arguments, *source_arguments,
                                           source.directory / "password")
    target.run_admin("user", "grant", "mirror", "read", "--resource=group", "--prefix=vrlog-mirror")
    assert "authentication" in get_refusal(source, target, *arguments, *source_arguments,
                                           target.directory / "password", "--timeout=4s").lower()
    assert "2 records, and the offsets of 1 groups" in run_mirror(
        source, target, *arguments, *source_arguments, source.directory / "password").stdout

    source.produce_lines(TOPIC, ["c"], *credentials[source], "writer")
    # Only the topic ID now identifies the source.
    source.run_admin("user", "grant", "writer", "administer", "--name", TOPIC)
    source.run_client("partition", "delete-records", TOPIC, 0, "--before", 2,
                      *credentials[source], "writer")
    (path := tmp_path / "source.properties").write_text("\r\n".join([
        "\ufeff# The source", "security.protocol = SASL_SSL", "", "sasl.mechanism=PLAIN",
        "sasl.username=mirror", f"sasl.password={source.directory.name}",
        f"ssl.ca.location={source.tls_directory}/ca.crt"]))
    run_mirror(source, target, *arguments, "--from-config", path)
    assert target.consume_lines(TOPIC, *credentials[target], "mirror") == ["a", "b", "c"]


def test_names_mistakes(source, target, tmp_path):
    for line, cause in (("sasl.pasword=secret", "sasl.pasword"), ("secret", "expected KEY=VALUE"),
                        ("check.crcs=false", "needs check.crcs=true")):
        (path := tmp_path / "source.properties").write_text(f"client.id=x\n{line}\n")
        message = get_refusal(source, target, "--from-config", path)
        assert f"{path}:2: " in message and cause in message and "secret" not in message
    assert "does not exist in the source" in get_refusal(source, target)
    source.create_topic(TOPIC, 1, 1)
    assert "both name cluster_id" in get_refusal(source, source)
    mixed = types.SimpleNamespace(bootstrap=target.bootstrap, admin=source.admin)
    assert "both must name the target" in get_refusal(source, mixed)
    assert 'group "typo" has no offset' in get_refusal(source, target, "--group=typo")
    assert "contradicts" in get_refusal(source, target, "--group=a", "--skip-groups")
    assert "not a mirror target" in source.run_admin("topic", "promote", TOPIC,
                                                     expected_status=1).stderr


def test_mirror_target_blocks_revert_to_format_4(kafka, target):
    target.run_admin("upgrade", "revert", "--format-version", 6)
    kafka.topics[TOPIC] = [log := MockLog(1000)]
    log.append_values([b"value"])
    target.run_admin("upgrade", "revert")
    run_mirror(kafka, target)
    assert "mirror target" in target.run_admin("upgrade", "revert", expected_status=1).stderr
    target.run_admin("topic", "promote", TOPIC)
    target.run_admin("upgrade", "revert")
    assert "needs format version 5" in target.run_admin("topic", "demote", TOPIC,
                                                        expected_status=1).stderr
    target.run_dev("kill", 1)
    target.run_dev("up")
    assert read_values(target) == [(1000, b"value")]


def test_node_needs_no_librdkafka():
    libraries = run_command("ldd", VRLOG).stdout
    assert "libssl" in libraries and "rdkafka" not in libraries
