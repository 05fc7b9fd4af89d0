"""The copy of a topic retains and accepts what its source does."""

import random

import confluent_kafka
import pytest
from kafka.protocol.fetch import FetchRequest

from harness.commands import wait_until
from harness.mirroring import TOPIC, Follower, get_refusal, make_lines, run_mirror
from harness.mock_kafka import MockLog

CODECS = ["none", "gzip", "snappy", "lz4", "zstd"]
ATTRIBUTES_POSITION = 22
RECORD_COUNT_SLICE = slice(57, 61)
LIMIT = {"retention.bytes": "4MiB"}


def get_settings(cluster):
    return cluster.query_admin("topic", "describe", TOPIC)["effective_config"]


def read_batch(client, offset):
    response = client.call_api(FetchRequest[10](-1, 0, 1, 1, 0, 0, -1,
                                                [(TOPIC, [(0, -1, offset, -1, 1)])], []))
    return response.topics[0][1][0][-1]


def read_codec(client, offset):
    batch = read_batch(client, offset)
    return CODECS[batch[ATTRIBUTES_POSITION] & 7] if batch else None


@pytest.mark.bug(1201)
@pytest.mark.parametrize("policy, expected_limits", [
    ("", ("-1", "-1")), (None, ("-1", "-1")), ("compact", ("-1", "-1")),
    ("delete", ("3000", "5000")), ("compact,delete", ("3000", "5000"))])
def test_retention_is_copied_only_with_the_delete_policy(kafka, target, policy, expected_limits):
    kafka.topics[TOPIC] = [MockLog()]
    kafka.settings = {"cleanup.policy": policy, "retention.ms": "3000", "retention.bytes": "5000"}
    run_mirror(kafka, target, "--renumber")
    settings = get_settings(target)
    assert (settings["retention.ms"], settings["retention.bytes"]) == expected_limits


@pytest.mark.bug(1202)
@pytest.mark.parametrize("settings, producer_codec, options, expected_codec", [
    ({"compression.type": "zstd", **LIMIT}, "none", [], "zstd"),
    ({"compression.type": "lz4"}, "none", [], "lz4"),
    ({"compression.type": "uncompressed", **LIMIT}, "gzip", [], "none"),
    (LIMIT, "zstd", [], "zstd"),
    (LIMIT, "lz4", [], "gzip"),
    ({}, "lz4", ["--config=retention.bytes=4MiB"], "gzip"),
    ({}, "zstd", [], "none"),
    ({"compression.type": "zstd", **LIMIT}, "none", ["--compression=snappy"], "snappy")])
def test_codec_keeps_the_copy_within_retention(source, target, connect_client, settings,
                                               producer_codec, options, expected_codec):
    source.create_topic(TOPIC, 1, 1, settings)
    producer = confluent_kafka.Producer({"bootstrap.servers": source.bootstrap,
                                         "compression.type": producer_codec})
    producer.produce(TOPIC, b"value" * 1000)
    assert producer.flush(60) == 0
    run_mirror(source, target, *options)
    assert read_codec(connect_client(target, 1), 0) == expected_codec


@pytest.mark.bug(1202)
def test_following_mirror_compresses_once_the_source_gets_a_limit(source, target, connect_client):
    source.create_topic(TOPIC, 1, 1)
    with Follower(source, target) as follower:
        follower.wait_for_report(lambda report: report["lag"] == 0)
        source.run_admin("topic", "alter", TOPIC, "--config=retention.bytes=4MiB", "--force")
        wait_until(lambda: get_settings(target)["retention.bytes"] != "-1", "the limit")
        source.produce_lines(TOPIC, make_lines("value", 100))
        client = connect_client(target, 1)
        assert wait_until(lambda: read_codec(client, 0), "the copy") == "gzip"


def produce_repetitive_records(source):
    """Returns their count. They fit retention.bytes only in batches of many records."""
    source.create_topic(TOPIC, 1, 1, {"retention.bytes": "1MiB", "segment.bytes": "1MiB"})
    producer = confluent_kafka.Producer({"bootstrap.servers": source.bootstrap,
                                         "compression.type": "zstd", "linger.ms": 5000})
    for _ in range(record_count := 100):
        producer.produce(TOPIC, random.Random(1).randbytes(40_000).hex())
    assert producer.flush(60) == 0
    return record_count


@pytest.mark.bug(1941)
def test_higher_limit_keeps_a_larger_copy(source, target):
    record_count = produce_repetitive_records(source)
    run_mirror(source, target, "--config=retention.bytes=16MiB")
    assert len(target.consume_lines(TOPIC)) == record_count


def get_limit(cluster):
    return int(get_settings(cluster)["retention.bytes"])


def check_complete_copy(target, client, record_count):
    """Retention runs later, so the limit must also hold every batch."""
    assert len(target.consume_lines(TOPIC)) == record_count
    offset = copy_size = 0
    while offset < record_count:
        batch = read_batch(client, offset)
        assert batch, f"offset={offset} is deleted"
        offset += int.from_bytes(batch[RECORD_COUNT_SLICE], "big")
        copy_size += len(batch)
    assert copy_size <= get_limit(target) <= 2 * copy_size


@pytest.mark.bug(1941)
@pytest.mark.parametrize("options", [[], ["--renumber"], ["--compression=none"]])
def test_copy_of_large_compressed_batches_is_complete(source, target, connect_client, options):
    record_count = produce_repetitive_records(source)
    notices = run_mirror(source, target, *options).stderr
    client = connect_client(target, 1)
    check_complete_copy(target, client, record_count)
    assert "the mirror raises it" in notices
    # A new process measures the existing copy, and neither lowers nor raises its limit.
    limit = get_limit(target)
    source.produce_lines(TOPIC, ["value"])
    run_mirror(source, target, *options)
    assert get_limit(target) == limit
    check_complete_copy(target, client, record_count + 1)


@pytest.mark.bug(1941)
def test_limit_of_config_option_is_not_raised(source, target):
    produce_repetitive_records(source)
    for _ in range(2):
        assert "would delete records" in get_refusal(source, target,
                                                     "--config=retention.bytes=1MiB")
    assert get_limit(target) == 1 << 20


@pytest.mark.bug(1941)
def test_lower_limit_holds_the_existing_copy(source, target, connect_client):
    record_count = produce_repetitive_records(source)
    source.run_admin("topic", "alter", TOPIC, "--config=retention.bytes=64MiB")
    run_mirror(source, target)
    assert "would delete records" in get_refusal(source, target, "--config=retention.bytes=1MiB")
    assert get_limit(target) == 64 << 20
    source.run_admin("topic", "alter", TOPIC, "--config=retention.bytes=1MiB", "--force")
    run_mirror(source, target)
    check_complete_copy(target, connect_client(target, 1), record_count)


@pytest.mark.bug(1941)
def test_raised_limit_ends_with_the_records_in_the_source(source, target):
    produce_repetitive_records(source)
    with Follower(source, target) as follower:
        follower.wait_for_report(lambda report: report["lag"] == 0)
        assert get_limit(target) > 1 << 20
        source.run_admin("topic", "alter", TOPIC, "--config=retention.ms=1000", "--force")
        wait_until(lambda: get_limit(target) == 1 << 20, "the source's limit")


@pytest.mark.bug(5201)
def test_unsupported_broker_defaults_are_named(kafka, target):
    kafka.topics[TOPIC] = [MockLog()]
    kafka.settings = {"max.message.bytes": "104857600", "segment.bytes": "2000000000",
                      "vendor.tier": "hot"}
    kafka.default_keys = set(kafka.settings)
    notices = run_mirror(kafka, target).stderr
    assert "max.message.bytes=104857600" in notices and "segment.bytes" in notices
    assert "vendor.tier" not in notices
    assert get_settings(target)["max.message.bytes"] == "8388608"


@pytest.mark.bug(2202)
def test_config_option_is_applied_or_refused(kafka, target):
    kafka.topics[TOPIC] = [MockLog()]
    assert "two values" in get_refusal(kafka, target, "--config=segment.ms=1000",
                                       "--config=segment.ms=2000")
    assert "min.insync.replicas" in get_refusal(kafka, target, "--config=min.insync.replicas=3")
