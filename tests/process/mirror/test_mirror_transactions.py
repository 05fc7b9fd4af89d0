"""The copy of a transactional topic keeps its offsets, and ends where its source ends."""

import pytest
from kafka import TopicPartition

from harness.clients.transactions import create_transactional_producer, write_transaction
from harness.commands import wait_until
from harness.mirroring import (TOPIC, Follower, get_refusal, open_consumer, read_commits,
                               read_values, run_mirror)
from harness.mock_kafka import MockLog

# kafka-python delivers the value of a marker.
MARKER = bytes(6)


def get_end_offset(cluster):
    with open_consumer(cluster) as consumer:
        return consumer.end_offsets([TopicPartition(TOPIC, 0)]).popitem()[1]


def wait_for_end_offset(cluster, expected_offset):
    wait_until(lambda: get_end_offset(cluster) == expected_offset, f"{expected_offset=}")


def test_keeps_offsets_and_commits_of_kafka(kafka, target):
    kafka.topics[TOPIC] = [log := MockLog()]
    log.append_transaction([b"aborted"], is_committed=False)
    run_mirror(kafka, target)
    log.append_transaction([b"first"], is_committed=True)
    log.append_transaction([b"aborted"], is_committed=False)
    log.append_transaction([b"second"], is_committed=True)
    kafka.commits = {"middle": {0: 4}, "end": {0: 8}}
    run_mirror(kafka, target)
    assert read_values(target) == [(1, MARKER), (2, b"first"), (6, b"second"), (7, MARKER)]
    assert {group: read_commits(target, group) for group in kafka.commits} == kafka.commits

    with Follower(kafka, target):
        log.append_transaction([b"aborted"], is_committed=False)
        wait_for_end_offset(target, 10)
    # Without its progress, the mirror compares the last record and the gap behind it.
    target.run_client("group", "delete", "vrlog-mirror")
    log.append_values([b"third"])
    run_mirror(kafka, target)
    assert target.consume_lines(TOPIC) == ["first", "second", "third"]
    assert "mirrored gaps" in target.run_admin("upgrade", "revert", "--format-version=7",
                                               expected_status=1).stderr


def test_copy_of_a_copy_and_salvage_take_no_marker_for_a_record(kafka, source, target):
    kafka.topics[TOPIC] = [log := MockLog()]
    log.append_transaction([b"first"], is_committed=True)
    log.append_transaction([b"aborted"], is_committed=False)
    run_mirror(kafka, source)
    run_mirror(source, target)
    assert read_values(target) == [(0, b"first"), (3, MARKER)]
    source.run_admin("topic", "promote", TOPIC)
    source.run_admin("partition", "salvage", TOPIC, 0, "--to", "saved", "--force",
                     "--bootstrap", source.bootstrap)
    assert source.consume_lines("saved") == ["first"]


@pytest.mark.bug(5963)
@pytest.mark.parametrize("policy", ["delete", "compact"])
def test_planned_failover_of_a_log_that_ends_with_markers_can_fail_back(source, target, policy):
    source.create_topic(TOPIC, 1, 1, {"cleanup.policy": policy})
    producer = create_transactional_producer(source.bootstrap, "writer")
    for value, end_transaction in [("first", producer.commit_transaction),
                                   ("aborted", producer.abort_transaction)]:
        producer.begin_transaction()
        producer.produce(TOPIC, value, key=value)
        assert producer.flush(60) == 0
        end_transaction(60)
    wait_for_end_offset(source, 4)
    source.run_admin("topic", "demote", TOPIC)
    run_mirror(source, target)
    target.run_admin("topic", "promote", TOPIC)
    producer = create_transactional_producer(target.bootstrap, "writer")
    producer.begin_transaction()
    producer.produce(TOPIC, "second", key="second")
    producer.commit_transaction(60)
    wait_for_end_offset(target, 6)
    run_mirror(target, source)
    assert source.consume_lines(TOPIC) == ["first", "second"]
    assert get_end_offset(source) == 6


def test_aborted_records_of_the_target_hide_no_record_of_the_source(kafka, target):
    kafka.topics[TOPIC] = [log := MockLog()]
    log.append_values([b"copied"])
    run_mirror(kafka, target)
    target.run_admin("topic", "promote", TOPIC)
    write_transaction(create_transactional_producer(target.bootstrap, "writer"), TOPIC,
                      ["aborted"], is_committed=False)
    wait_for_end_offset(target, 3)
    target.run_admin("topic", "demote", TOPIC)
    log.append_values([b"a", b"b", b"c"])
    assert "a record at offset=1, where the target has none" in get_refusal(kafka, target)
