"""Compacted topics through stock clients, the mirror and salvage."""

import json
import shutil
import sys
import uuid

import pytest
from confluent_kafka.admin import AdminClient, NewTopic

from harness.clients.kafka_clients import CLIENTS, CODECS, make_values, wait_for_topic
from harness.clients.transactions import create_transactional_producer
from harness.commands import SOURCE_DIRECTORY, VRLOG, run_command, wait_until
from harness.mirroring import (TOPIC, Follower, get_refusal, read_commits, read_records,
                               read_values, run_mirror)
from harness.mock_kafka import MockLog

COMPACTED = {"cleanup.policy": "compact", "max.compaction.lag.ms": 1}


def list_records(cluster, topic):
    """Returns the offset and the value of each record, once kcat has reached the end."""
    lines = run_command("kcat", "-C", "-e", "-q", "-b", cluster.bootstrap, "-t", topic,
                        "-f", "%o %s\n").stdout.splitlines()
    return [(int(offset), value) for offset, value in (line.split(" ", 1) for line in lines)]


def write_updates(cluster, topic, *rounds):
    """Appends one batch for each of rounds, and returns the last record of each key."""
    records = {}
    offset = 0
    for keys in rounds:
        lines = [f"{key}:{key}{offset + index}" for index, key in enumerate(keys)]
        cluster.produce_lines(topic, lines, "--key-separator", ":")
        for key in keys:
            records[key] = (offset, f"{key}{offset}")
            offset += 1
    return sorted(records.values())


@pytest.mark.parametrize("client", CLIENTS)
def test_client_reads_a_compacted_log_to_its_end(shared_cluster, client, produce_values,
                                                 expect_records):
    topic = f"compacted-{uuid.uuid4().hex[:8]}"
    shared_cluster.create_topic(topic, config=COMPACTED)
    wait_for_topic(shared_cluster, topic, 1)
    # Each round replaces all but the first keys of the one before, and the last is one record.
    rounds = [(codec, [index for index in range(260) if index % 26 >= 3 * number])
              for number, codec in enumerate(CODECS[client])] + [("none", [1])]
    last_records = {}
    for codec, indexes in rounds:
        for record in sorted(produce_values(shared_cluster, client, topic, make_values(indexes),
                                            codec)):
            last_records[record[2][0]] = record
    expected = sorted(last_records.values())
    wait_until(lambda: list_records(shared_cluster, topic) == [record[1:] for record in expected],
               "compaction")
    expect_records(shared_cluster, client, topic, expected)


def test_accepts_the_topics_of_connect_streams_and_mirror_maker(shared_cluster):
    admin = AdminClient({"bootstrap.servers": shared_cluster.bootstrap})
    config = {"cleanup.policy": "delete,compact", "message.timestamp.type": "CreateTime",
              "message.timestamp.after.max.ms": "3600000", "min.compaction.lag.ms": "86400000"}
    admin.create_topics([NewTopic("changelog", 1, 2, config=config)])["changelog"].result()
    topic = shared_cluster.query_admin("topic", "describe", "changelog")
    assert topic["replica_count"] == 3
    assert topic["config"] == {**config, "cleanup.policy": "compact,delete"}


def test_example_prints_the_last_position_of_each_truck(shared_cluster):
    result = run_command(sys.executable, SOURCE_DIRECTORY / "examples/last_positions.py",
                         shared_cluster.bootstrap)
    assert result.stdout.splitlines() == ["truck-1 km 99", "truck-2 km 99"]


def test_mirror_keeps_the_offsets_of_a_compacted_source(kafka, target):
    kafka.topics[TOPIC] = [log := MockLog(100)]
    kafka.settings = {"cleanup.policy": "compact"}
    log.append_values([b"removed"], key=b"k")
    log.append_values([b"a", b"b", b"c"], offset_step=10, key=b"k")
    del log.batches[0]
    kafka.commits = {"in-gap": {0: 105}}
    run_mirror(kafka, target)
    assert read_values(target) == [(101, b"a"), (111, b"b"), (121, b"c")]
    assert read_commits(target, "in-gap") == {0: 105}
    assert "compact" in target.query_admin("topic", "describe", TOPIC)["config"]["cleanup.policy"]

    log.append_transaction([b"aborted"], is_committed=False)
    log.append_values([b"d"], key=b"k")
    run_mirror(kafka, target)
    assert read_values(target)[-1] == (124, b"d")


def test_mirror_follows_a_pattern_while_both_sides_compact(source, target):
    def wait_for_copy_of(topic):
        wait_until(lambda: topic in target.run_admin("topic", "list").stdout, "its creation")
        wait_until(lambda: list_records(target, topic) == list_records(source, topic), topic)

    source.create_topic(TOPIC, 1, 1, COMPACTED)
    source.create_topic("unmatched", 1, 1)
    write_updates(source, TOPIC, "abcabcb", "a")
    wait_until(lambda: len(read_records(source)) == 3, "compaction")
    with Follower(source, target, "--topic", "fleet-*"):
        wait_for_copy_of(TOPIC)
        source.create_topic("fleet-new", 1, 1)
        write_updates(source, "fleet-new", "xy")
        wait_for_copy_of("fleet-new")
        assert len(target.query_admin("topic", "list")["topics"]) == 2
        source.produce_lines(TOPIC, ["c:last"], "--key-separator", ":")
        wait_until(lambda: list_records(target, TOPIC) == [(6, "b6"), (7, "a7"), (8, "last")],
                   "compaction in the target")


@pytest.mark.bug(2960)
def test_mirror_refuses_a_target_record_at_an_offset_that_the_source_has_compacted(source, target):
    source.create_topic(TOPIC, 2, 1, COMPACTED)

    def append_line(cluster, partition, line):
        cluster.produce_lines(TOPIC, [line], "--key-separator", ":", "--partition", partition)

    for partition in (0, 1):
        append_line(source, partition, "a:1")
    run_mirror(source, target)
    target.run_admin("topic", "promote", TOPIC, "--force")
    append_line(target, 0, "own:1")
    target.run_admin("topic", "demote", TOPIC)
    for line in ("b:1", "b:2"):
        append_line(source, 0, line)
    wait_until(lambda: len(read_records(source)) == 3, "compaction")
    assert "has diverged" in get_refusal(source, target)


@pytest.mark.bug(5962)
def test_salvage_copies_a_record_without_a_key_from_before_the_policy(cluster):
    cluster.create_topic("events")
    cluster.produce_lines("events", ["keyless"])
    cluster.run_admin("topic", "alter", "events", "--config=cleanup.policy=compact", "--force")
    cluster.run_admin("partition", "salvage", "events", 0, "--to", "saved", "--force",
                      "--bootstrap", cluster.bootstrap)
    assert cluster.consume_lines("saved") == ["keyless"]
    assert cluster.query_admin("topic", "describe", "saved")["config"]["retention.ms"] == "-1"


def test_salvage_reports_only_lost_records_as_missing(cluster):
    cluster.create_topic("events", config=COMPACTED)
    expected = write_updates(cluster, "events", "abcdabab", "ab")
    wait_until(lambda: list_records(cluster, "events") == expected, "compaction")
    # This record starts a segment. Salvage would read the earlier one in place of a lost file.
    cluster.produce_lines("events", ["b:b10"], "--key-separator", ":")
    wait_until(lambda: {int(path.name[:20]) for path in cluster.directory.glob(
        "node-*/data/*/16-0/segments/*.segment")} == {10}, "the deletion of the first segment")
    arguments = ("partition", "salvage", "events", 0, "--bootstrap", cluster.bootstrap, "--force")
    report = cluster.query_admin(*arguments, "--to", "saved")
    assert (report["record_count"], report["missing_ranges"]) == (4, [])
    assert not report["has_mixed_revisions"] and not report["incomplete_ranges"]
    assert [value for _, value in list_records(cluster, "saved")] == ["c2", "d3", "a8", "b10"]

    for path in cluster.directory.glob("node-*/data/*/16-0/segments/*.range"):
        path.unlink()
    report = cluster.query_admin(*arguments, "--to", "rest")
    assert report["missing_ranges"] == [{"start_offset": 0, "end_offset": 10}]


@pytest.mark.bug(1234)
def test_salvage_names_the_offsets_of_an_unapplied_compaction(start_cluster):
    def get_segment_directory(node_id):
        [directory] = cluster.get_data_directory(node_id).glob("*/16-0/segments")
        return directory

    def wait_for_range_file(node_id, end_offset):
        return wait_until(
            lambda: list(get_segment_directory(node_id).glob(f"*.{end_offset:020}.*.range")),
            f"a range file up to offset {end_offset}")

    cluster = start_cluster(5)
    cluster.run_admin("cluster", "set-control-nodes", "--control-nodes=1,2,3", "--force")
    cluster.create_topic("events", config=COMPACTED)
    cluster.run_admin("partition", "move", "events", 0, "--force", "--nodes=3,4,5")
    wait_until(lambda: sorted(cluster.query_admin("topic", "describe", "events")["partitions"][0][
        "in_sync_replicas"]) == [3, 4, 5], "the move")
    for lines in (["a:a0", "b:b1"], ["c:c2"]):
        cluster.produce_lines("events", lines, "--key-separator", ":")
    wait_for_range_file(3, 2)
    wait_until(lambda: cluster.query_admin("cluster", "verify")["is_consistent"], "equal states")
    cluster.run_dev("stop", 3)
    for lines in (["d:d3", "e:e4"], ["a:a5", "d:d6"]):
        cluster.produce_lines("events", lines, "--key-separator", ":")
    wait_until(lambda: [offset for offset, _ in list_records(cluster, "events")] == [1, 2, 4, 5, 6],
               "compaction")
    wait_for_range_file(4, 5)
    cluster.run_dev("stop", 4, 5)
    # A state transfer stores these files first. They lack the keys "a" and "d".
    for path in get_segment_directory(4).glob("*.range"):
        shutil.copy(path, get_segment_directory(3))
    cluster.run_dev("start", 3)

    report = cluster.query_admin("partition", "salvage", "events", 0, "--to", "saved", "--force",
                                 "--bootstrap", cluster.bootstrap, expected_status=1)
    assert cluster.consume_lines("saved") == ["a0", "b1", "c2", "e4"]
    assert report["incomplete_ranges"] == [{"start_offset": 3, "end_offset": 5}]
    assert (report["missing_ranges"], report["has_mixed_revisions"]) == ([], True)


@pytest.mark.bug(5202)
def test_dump_gives_compacted_records_no_producer(cluster, tmp_path):
    cluster.create_topic("events", config=COMPACTED)
    producer = create_transactional_producer(cluster.bootstrap, "writer")
    producer.begin_transaction()
    producer.produce("events", b"committed", b"a")
    producer.commit_transaction(60)
    wait_until(lambda: list(cluster.directory.glob("node-1/data/*/16-0/segments/*.range")),
               "a pass")
    cluster.produce_lines("events", ["b:last"], "--key-separator", ":")
    [segments] = cluster.directory.glob("node-1/data/*/16-0/segments")
    wait_until(lambda: {int(path.name[:20]) for path in segments.glob("*.segment")} == {2},
               "the deletion of the first segment")
    archive = tmp_path / "16-0.archive"
    (archive / "segments").mkdir(parents=True)
    (archive / "entries").touch()
    cluster.run_dev("stop", 1)
    for path in segments.glob("*.range"):
        shutil.copy(path, archive / "segments")
    lines = run_command(VRLOG, "storage", "dump-archive", archive).stdout.splitlines()
    [record] = [item for item in map(json.loads, lines) if item["type"] == "record"]
    assert record["offset"] == 0 and "producer_id" not in record


@pytest.mark.bug(5203)
def test_salvage_counts_no_mirrored_gap(kafka, target):
    kafka.topics[TOPIC] = [log := MockLog(0)]
    log.append_values([b"a", b"b"])
    log.append_transaction([b"aborted"] * 20, is_committed=False)
    run_mirror(kafka, target)
    report = target.query_admin("partition", "salvage", TOPIC, 0, "--to", "saved", "--force",
                                "--bootstrap", target.bootstrap)
    assert report["record_count"] == 2
