"""A mirror never takes a truncated source for the log that it has copied."""

import json
import shutil
import signal

import pytest
from kafka import TopicPartition

from harness.clients.transactions import create_transactional_producer, write_transaction
from harness.commands import wait_until
from harness.faults.backups import Backup
from harness.mirroring import (TOPIC, Follower, append_keys, get_refusal, open_consumer,
                               read_records, read_table, read_values, run_interrupted_mirror,
                               run_mirror, write_keys)
from harness.mock_kafka import MockLog
from harness.reboot import clear_machine_memory

COMPACTED = {"cleanup.policy": "compact", "max.compaction.lag.ms": 1}


def back_up_source(source, directory):
    source.run_dev("stop", 1)
    shutil.copytree(source.get_data_directory(1), directory / "backup")
    source.run_dev("up")


def restore_source(source, directory):
    source.run_dev("stop", 1)
    shutil.rmtree(source.get_data_directory(1))
    shutil.copytree(directory / "backup", source.get_data_directory(1))
    source.run_dev("up", "--timeout=2s", expected_status=None)

    def confirm_restore():
        source.run_admin("node", "confirm-restore", "--timeout=5s", expected_status=None)
        return source.run_client("consume", TOPIC, "--timeout=2s", expected_status=None).stdout

    wait_until(confirm_restore, "the restored source")


def store_current_epoch(source, target):
    """Makes the restored source's epoch the stored one, as if the source had reused that."""
    partition = TopicPartition(TOPIC, 0)
    with open_consumer(target, group_id="vrlog-mirror.commits.history") as consumer:
        commit = consumer.committed(partition, metadata=True)
        history = json.loads(commit.metadata)
        history["leader_epoch"] = source.list_partitions(TOPIC)[0]["leader_epoch"]
        consumer.commit({partition: commit._replace(metadata=json.dumps(history))})


def replace_tail(log, end_offset, *lines):
    """Truncates a MockLog and appends lines, in one step."""
    tail = MockLog(end_offset)
    append_keys(tail, *lines)
    log.aborted_transactions = []
    log.batches = [batch for batch in log.batches if batch[0] <= end_offset] + tail.batches


@pytest.mark.bug(1225)
@pytest.mark.parametrize("has_record", [False, True])
@pytest.mark.parametrize("is_following", [False, True])
def test_records_in_the_last_gap_are_a_divergence(kafka, target, has_record, is_following):
    kafka.topics[TOPIC] = [log := MockLog()]
    append_keys(log, *["old:1"] * has_record)
    start_offset = log.end_offset
    log.append_transaction([b"aborted"], is_committed=False)
    run_mirror(kafka, target)
    expected = read_values(target)
    if is_following:
        with Follower(kafka, target, sync_interval="1h") as follower:
            follower.wait_for_report(lambda report: report["lag"] == 0)
            replace_tail(log, start_offset, "new:1", "new:2", "new:3")
            message = follower.wait_for_exit(1)
    else:
        replace_tail(log, start_offset, "new:1", "new:2", "new:3")
        message = get_refusal(kafka, target)
    assert f"a record at offset={start_offset}, where the target has none" in message
    assert read_values(target) == expected


@pytest.mark.bug(1225)
def test_restore_of_an_aborted_tail_is_a_divergence(source, target, tmp_path):
    source.create_topic(TOPIC, 1, 1)
    source.produce_lines(TOPIC, ["old"])
    back_up_source(source, tmp_path)
    write_transaction(create_transactional_producer(source.bootstrap, "writer"), TOPIC, ["aborted"],
                      is_committed=False)
    run_mirror(source, target)
    restore_source(source, tmp_path)
    source.produce_lines(TOPIC, ["a", "b", "c"])
    assert "has diverged" in get_refusal(source, target)
    assert target.consume_lines(TOPIC) == ["old"]


@pytest.mark.bug(1226)
@pytest.mark.parametrize("copy_lost_records", [run_mirror, run_interrupted_mirror])
def test_leader_epochs_show_a_restore_that_compaction_has_hidden(source, target, tmp_path,
                                                                 copy_lost_records):
    """The keys of the two sides agree, so nothing else shows it."""
    source.create_topic(TOPIC, 1, 1, COMPACTED)
    write_keys(source, "static:1")
    run_mirror(source, target)
    back_up_source(source, tmp_path)
    write_keys(source, "position:lost")
    copy_lost_records(source, target)
    restore_source(source, tmp_path)
    write_keys(source, "position:1")
    write_keys(source, "position:2")
    wait_until(lambda: len(read_records(source)) == 2, "compaction")
    assert "it has lost the offsets from 1 on" in get_refusal(source, target)
    target.run_admin("topic", "promote", TOPIC, expected_status=1)


@pytest.mark.bug(1226)
def test_keys_show_a_truncation_of_a_source_without_epochs(kafka, target):
    kafka.topics[TOPIC] = [log := MockLog()]
    kafka.settings = {"cleanup.policy": "compact"}
    append_keys(log, "static:1", "lost:1", "position:1")
    run_mirror(kafka, target)
    replace_tail(log, 1, "new:1", "position:2", "position:3")
    log.remove_batch(2)
    assert "has diverged" in get_refusal(kafka, target)


@pytest.mark.bug(1226)
def test_divergence_is_stored_until_the_source_has_the_records_again(kafka, target):
    kafka.topics[TOPIC] = [log := MockLog()]
    kafka.settings = {"cleanup.policy": "compact"}
    append_keys(log, "static:1", "position:lost")
    run_mirror(kafka, target)
    original_batches = log.batches
    replace_tail(log, 1, "position:1")
    assert "differs from its copy" in get_refusal(kafka, target)
    append_keys(log, "position:2")
    log.remove_batch(1)
    assert "an earlier mirror has found that" in get_refusal(kafka, target)
    log.batches = original_batches
    append_keys(log, "position:3")
    run_mirror(kafka, target)
    assert read_table(target) == {"static": "1", "position": "3"}


@pytest.mark.bug(1226)
def test_restored_source_continues_after_it_was_refilled_from_its_copy(source, target, tmp_path):
    source.create_topic(TOPIC, 1, 1)
    source.produce_lines(TOPIC, ["old"])
    back_up_source(source, tmp_path)
    source.produce_lines(TOPIC, ["lost"])
    run_mirror(source, target)
    restore_source(source, tmp_path)
    assert "has diverged" in get_refusal(source, target)
    source.run_admin("topic", "demote", TOPIC)
    run_mirror(target, source)
    source.run_admin("topic", "promote", TOPIC)
    source.produce_lines(TOPIC, ["new"])
    run_mirror(source, target)
    assert target.consume_lines(TOPIC) == ["old", "lost", "new"]


@pytest.mark.bug(1226)
def test_killed_mirror_has_stored_the_epoch_of_its_last_append(cluster, target):
    cluster.create_topic(TOPIC, 1, 3, COMPACTED)
    write_keys(cluster, "static:1")
    with Follower(cluster, target, sync_interval="1h") as follower:
        follower.wait_for_report(lambda report: report["lag"] == 0)
        cluster.run_dev("kill", cluster.list_partitions(TOPIC)[0]["leader"])
        write_keys(cluster, "position:1")
        follower.wait_for_report(lambda report: report["copied_record_count"] == 2)
    cluster.run_dev("up")
    write_keys(cluster, "position:2")
    wait_until(lambda: len(read_records(cluster)) == 2, "compaction")
    run_mirror(cluster, target)
    assert read_table(target) == {"static": "1", "position": "2"}


@pytest.mark.bug(2213)
def test_undeleted_source_with_new_epochs_is_no_divergence(source, target):
    source.create_topic(TOPIC, 1, 1, COMPACTED)
    write_keys(source, "static:1", "position:1")
    run_mirror(source, target)
    write_keys(source, "position:2")
    wait_until(lambda: len(read_records(source)) == 2, "compaction")
    topic_id = source.query_admin("topic", "describe", TOPIC)["topic_id"]
    source.run_admin("topic", "delete", TOPIC)
    source.create_topic(TOPIC, 1, 1)
    source.run_admin("topic", "delete", TOPIC)
    source.run_admin("topic", "undelete", f"@deleted:{TOPIC}:{topic_id}")
    run_mirror(source, target)
    assert read_table(target) == {"static": "1", "position": "2"}


@pytest.mark.bug(1231)
@pytest.mark.parametrize("policy", ["delete", "compact"])
@pytest.mark.parametrize("is_committed", [True, False], ids=["absent_record", "filled_gap"])
def test_reused_epoch_hides_no_restore(source, target, tmp_path, policy, is_committed):
    def write_key(key, is_committed):
        producer = create_transactional_producer(source.bootstrap, key)
        producer.begin_transaction()
        producer.produce(TOPIC, "1", key=key)
        assert producer.flush(60) == 0
        (producer.commit_transaction if is_committed else producer.abort_transaction)(60)

    source.create_topic(TOPIC, 1, 1, {"cleanup.policy": policy})
    write_keys(source, "old:1")
    back_up_source(source, tmp_path)
    write_key("lost", is_committed)
    run_mirror(source, target)
    expected = read_records(target)
    restore_source(source, tmp_path)
    write_key("new", not is_committed)
    write_keys(source, "later:1", "later:2")
    store_current_epoch(source, target)
    # In a compacted topic, a lost key looks like a deleted one.
    is_key_lost = is_committed and policy == "compact"
    assert ("or has lost it" if is_key_lost else "has diverged") in get_refusal(source, target)
    assert read_records(target) == expected


@pytest.mark.bug(1231)
@pytest.mark.parametrize("is_restored", [True, False])
def test_reused_epoch_hides_no_restore_from_a_following_mirror(source, target, is_restored):
    source.create_topic(TOPIC, 1, 1, COMPACTED)
    write_keys(source, "static:1")
    source.run_dev("stop", 1)
    backup = Backup(source.get_data_directory(1), "rsync_inplace")
    source.run_dev("up")
    write_keys(source, "lost:1", "position:1")
    epoch = source.list_partitions(TOPIC)[0]["leader_epoch"]
    with Follower(source, target, sync_interval="1h") as follower:
        follower.wait_for_report(lambda report: report["copied_record_count"] == 3)
        follower.send_signal(signal.SIGSTOP)
        source.run_dev("stop", 1)
        if is_restored:
            clear_machine_memory(source, [1])
            backup.restore_data()
        source.run_dev("up")
        assert (source.list_partitions(TOPIC)[0]["leader_epoch"] == epoch) == is_restored
        for line in ("new:1", "position:2", "position:3"):
            write_keys(source, line)
        wait_until(lambda: [record[4] for record in read_records(source)].count(b"position") == 1,
                   "compaction")
        follower.send_signal(signal.SIGCONT)
        wait_until(lambda: follower.poll() is not None or read_table(target)["position"] == "3",
                   "the mirror's next append or its exit")
        if is_restored:
            assert read_table(target) == {"static": "1", "lost": "1", "position": "1"}
            assert "has diverged" in follower.wait_for_exit(1)
        else:
            assert read_table(target) == read_table(source)


@pytest.mark.bug(2232)
@pytest.mark.parametrize("has_original_diverged", [False, True])
def test_divergence_of_a_recreated_topic_ends_with_an_undelete(kafka, target,
                                                               has_original_diverged):
    kafka.topics[TOPIC] = [log := MockLog()]
    append_keys(log, "old:1", "old:2")
    run_mirror(kafka, target)
    if has_original_diverged:
        replace_tail(log, 1, "other:1")
        assert "has diverged" in get_refusal(kafka, target)
    kafka.topics[TOPIC] = [MockLog()]
    assert "has diverged" in get_refusal(kafka, target)
    kafka.topics[TOPIC] = [log]
    log.start_offset = 2
    append_keys(log, "new:1")
    if has_original_diverged:
        assert "an earlier mirror has found that" in get_refusal(kafka, target)
    else:
        run_mirror(kafka, target)
        assert read_table(target) == {"old": "2", "new": "1"}
