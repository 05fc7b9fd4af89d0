"""A source that compacts is ordinary, and a finished copy of it has the same keys."""

import pytest

from harness.clients.transactions import create_transactional_producer
from harness.commands import wait_until
from harness.mirroring import (TOPIC, Follower, append_keys, get_refusal, read_records, read_table,
                               replace_handler, run_interrupted_mirror, run_mirror, write_keys)
from harness.mock_kafka import MockLog

COMPACTED = {"cleanup.policy": "compact", "max.compaction.lag.ms": 1}


@pytest.fixture
def log(kafka):
    kafka.topics[TOPIC] = [MockLog()]
    kafka.settings = {"cleanup.policy": "compact"}
    return kafka.topics[TOPIC][0]


def serve_single_batches(kafka, log, on_fetch):
    """Calls on_fetch with the offset of each fetch, whose response then has one batch."""
    def fetch_batches(request):
        [(_, [(_, offset, _)])] = request.topics
        on_fetch(offset)
        throttle_time, [(_, [(*header, _)])] = kafka.fetch_batches(request)
        batch = next((batch for end, batch in log.batches if end > offset), b"")
        return throttle_time, [(TOPIC, [(*header, batch)])]

    replace_handler(kafka, kafka.fetch_batches, fetch_batches)


def update_key_before_each_read(kafka, log, update_count):
    """The key "hot" moves behind a further key whenever a reader is about to reach it."""
    append_keys(log, "first:1", "hot:0", "filler:0")
    hot_offsets = [1]

    def update_key(offset):
        if offset == hot_offsets[-1] and len(hot_offsets) <= update_count:
            hot_offsets.append(log.end_offset + 1)
            append_keys(log, "filler:1", f"hot:{len(hot_offsets) - 1}", "filler:0")
            log.remove_batch(offset)

    serve_single_batches(kafka, log, update_key)


@pytest.mark.bug(1224)
@pytest.mark.parametrize("options", [[], ["--skip-settings"], ["--renumber"]])
def test_run_reads_the_records_that_replace_removed_ones(kafka, log, target, options):
    update_key_before_each_read(kafka, log, update_count=100)
    run_mirror(kafka, target, *options)
    assert read_table(target)["hot"] == "100"


@pytest.mark.bug(1224)
def test_run_fails_if_it_cannot_catch_up_with_compaction(kafka, log, target):
    append_keys(log, "first:1", "first:2")
    # Without a gap in the first round, that round alone is a finished copy.
    log.remove_batch(0)

    def outrun_reader(_):
        offset = log.end_offset
        append_keys(log, "hot:1", "hot:2", "filler:1")
        log.remove_batch(offset)

    serve_single_batches(kafka, log, outrun_reader)
    assert "compacts records faster" in get_refusal(kafka, target, "--timeout=2s")


@pytest.mark.bug(4221)
@pytest.mark.parametrize("has_topic_ids", [False, True])
@pytest.mark.parametrize("options", [[], ["--skip-settings"]])
def test_resumes_after_the_last_copied_record_is_removed(kafka, log, target, has_topic_ids,
                                                         options):
    kafka.has_topic_ids = has_topic_ids
    append_keys(log, "static:1")
    run_mirror(kafka, target, *options)
    append_keys(log, "position:1")
    run_interrupted_mirror(kafka, target, *options)
    append_keys(log, "position:2")
    log.remove_batch(1)
    run_mirror(kafka, target, "--timeout=5s", *options)
    assert read_table(target) == {"static": "1", "position": "2"}


@pytest.mark.bug(2213)
@pytest.mark.parametrize("options", [[], ["--skip-settings"], ["--config=cleanup.policy=delete"]])
def test_removed_record_is_no_divergence_under_another_policy(source, target, options):
    source.create_topic(TOPIC, 1, 1, COMPACTED)
    write_keys(source, "static:1", "position:1")
    run_mirror(source, target, *options)
    write_keys(source, "position:2")
    wait_until(lambda: len(read_records(source)) == 2, "compaction")
    source.run_admin("topic", "alter", TOPIC, "--config=cleanup.policy=delete")
    run_mirror(source, target, *options)
    assert read_table(target) == {"static": "1", "position": "2"}


@pytest.mark.bug(2211)
@pytest.mark.parametrize("options", [[], ["--skip-settings"], ["--renumber"]])
def test_missed_tombstone_fails_until_the_key_is_deleted_again(kafka, log, target, options):
    kafka.settings["delete.retention.ms"] = "1"
    append_keys(log, "updated:1", "deleted:1", "kept:1")
    run_mirror(kafka, target, *options)
    append_keys(log, "deleted:", "updated:2")
    for offset in (0, 1, 3):
        log.remove_batch(offset)
    for _ in range(2):
        assert "deleted the key of its record at offset=1" in get_refusal(kafka, target, *options)
    target.run_admin("topic", "promote", TOPIC, expected_status=1)
    append_keys(log, "deleted:")
    run_mirror(kafka, target, *options)
    assert read_table(target) == {"updated": "2", "kept": "1"}


@pytest.mark.bug(2211)
def test_following_mirror_fails_only_for_a_tombstone_that_it_has_missed(kafka, log, target):
    kafka.settings["delete.retention.ms"] = "1"
    append_keys(log, "updated:1", "deleted:1", "kept:1")

    def append_compacted_keys(removed_line, *lines):
        tail = MockLog(log.end_offset)
        append_keys(tail, removed_line, *lines)
        log.batches += tail.batches[1:]

    with Follower(kafka, target) as follower:
        append_compacted_keys("updated:2", "updated:3")
        log.remove_batch(0)
        follower.wait_for_report(lambda report: report["lag"] == 0)
        wait_until(lambda: read_table(target)["updated"] == "3", "the update")
        log.remove_batch(1)
        append_compacted_keys("deleted:", "added:1")
        assert "has missed a tombstone" in follower.wait_for_exit(1)


@pytest.mark.bug(2233)
@pytest.mark.parametrize("options", [[], ["--renumber"]])
def test_missed_tombstone_of_a_record_below_the_start_of_the_source(kafka, log, target, options):
    kafka.settings = {"cleanup.policy": "compact,delete", "delete.retention.ms": "1"}
    append_keys(log, "deleted:1", "kept:1")
    run_mirror(kafka, target, *options)
    append_keys(log, "deleted:", "added:1")
    log.remove_batch(2)
    log.start_offset = 1
    for _ in range(2):
        assert f"delete-records {TOPIC} 0 --before 1`" in get_refusal(kafka, target, *options)
    target.run_admin("topic", "promote", TOPIC, expected_status=1)
    target.run_client("partition", "delete-records", TOPIC, 0, "--before", 1)
    run_mirror(kafka, target, *options)
    assert read_table(target) == {"kept": "1", "added": "1"}


@pytest.mark.bug(2233)
def test_updated_key_below_the_start_of_the_source_is_no_missed_tombstone(kafka, log, target):
    kafka.settings = {"cleanup.policy": "compact,delete", "delete.retention.ms": "1"}
    append_keys(log, "updated:1", "kept:1")
    run_mirror(kafka, target)
    append_keys(log, "updated:2", "updated:3")
    log.remove_batch(2)
    log.start_offset = 1
    run_mirror(kafka, target)
    assert read_table(target) == {"updated": "3", "kept": "1"}


@pytest.mark.bug(2233)
def test_marker_is_no_missed_tombstone_of_a_record_below_the_start_of_the_source(source, target):
    source.create_topic(TOPIC, 1, 1, {"cleanup.policy": "compact,delete", "delete.retention.ms": 1})
    write_keys(source, "expired:1", "kept:1")
    run_mirror(source, target)
    producer = create_transactional_producer(source.bootstrap, "writer")
    producer.begin_transaction()
    producer.produce(TOPIC, "1", key="added")
    producer.commit_transaction(60)
    write_keys(source, "last:1")
    source.run_client("partition", "delete-records", TOPIC, 0, "--before", 1)
    run_mirror(source, target)
    assert read_table(target).keys() == {"expired", "kept", "added", "last"}


def miss_tombstones_below_the_start(kafka, target, partition_count):
    """Returns the logs. Each has lost the key "deleted", which its copy has at offset 0."""
    kafka.settings = {"cleanup.policy": "compact,delete", "delete.retention.ms": "1"}
    logs = kafka.topics[TOPIC] = [MockLog() for _ in range(partition_count)]
    for log in logs:
        append_keys(log, "deleted:1", "expired:1", "kept:1")
    run_mirror(kafka, target)
    for log in logs:
        append_keys(log, "deleted:", "added:1")
        log.remove_batch(3)
        log.start_offset = 1
    return logs


@pytest.mark.bug(4261)
def test_remedies_of_one_run_suffice_while_the_start_of_the_source_moves(kafka, target):
    logs = miss_tombstones_below_the_start(kafka, target, partition_count=2)
    message = get_refusal(kafka, target)
    for index, log in enumerate(logs):
        assert f"delete-records {TOPIC} {index} --before 1`" in message
        log.start_offset = 2
    target.run_client("partition", "delete-records", TOPIC, 0, "--before", 1)
    assert f"delete-records {TOPIC} 1 --before 1`" in get_refusal(kafka, target)
    target.run_admin("topic", "promote", TOPIC, expected_status=1)
    target.run_client("partition", "delete-records", TOPIC, 1, "--before", 1)
    run_mirror(kafka, target)
    assert read_table(target).keys() == {"expired", "kept", "added"}


@pytest.mark.bug(4261)
def test_unverified_keys_are_kept_on_request(kafka, target):
    miss_tombstones_below_the_start(kafka, target, partition_count=1)
    assert "--keep-unverified-keys" in get_refusal(kafka, target)
    run_mirror(kafka, target, "--keep-unverified-keys")
    run_mirror(kafka, target)
    assert read_table(target).keys() == {"deleted", "expired", "kept", "added"}


@pytest.mark.bug(2236)
@pytest.mark.parametrize("tombstone_retention_ms, expected_status", [(86400000, 0), (1, 1)])
def test_failback_fails_only_if_a_tombstone_can_have_expired(source, target, tombstone_retention_ms,
                                                             expected_status):
    source.create_topic(TOPIC, 1, 1, COMPACTED | {"cleanup.policy": "compact,delete",
                                                  "delete.retention.ms": tombstone_retention_ms})
    write_keys(source, "expired:1", "kept:1")
    run_mirror(source, target)
    target.run_admin("topic", "promote", TOPIC)
    source.run_admin("topic", "demote", TOPIC)
    target.run_client("partition", "delete-records", TOPIC, 0, "--before", 1)
    write_keys(target, "updated:1")
    write_keys(target, "updated:2")
    wait_until(lambda: len(read_records(target)) == 2, "compaction")
    result = run_mirror(target, source, expected_status=expected_status)
    assert ("may have missed a tombstone" in result.stderr) == bool(expected_status)
    assert read_table(source) == {"expired": "1", "kept": "1", "updated": "2"}
