"""A mirror changes the target only for a verified source, and status 0 means a complete copy."""

import threading
from types import SimpleNamespace

import pytest
from kafka.protocol.admin import ListGroupsRequest
from kafka.protocol.offset import OffsetRequest

from harness.commands import VRLOG, run_command, wait_until
from harness.mirroring import (API_VERSION, TOPIC, Follower, commit_offsets, get_refusal,
                               make_lines, make_mirror_command, open_consumer, read_commits,
                               read_values, replace_handler, run_interrupted_mirror, run_mirror)
from harness.mock_kafka import EARLIEST_TIMESTAMP, MockLog
from harness.releases.release_binaries import OLDEST_FORMAT, OLDEST_RELEASE
from kafka import KafkaProducer, TopicPartition


def create_log(values):
    (log := MockLog()).append_values(values)
    return log


def delete_records(cluster, end_offset):
    cluster.run_client("partition", "delete-records", TOPIC, 0, "--before", end_offset)


def run_released_mirror(source, target, *arguments):
    run_command(OLDEST_RELEASE, *make_mirror_command(source, target, *arguments)[1:])


def withhold_records(kafka, first_offset):
    """A fetch from first_offset or later gets no record and no error."""
    def fetch_batches(request):
        response = kafka.fetch_batches(request)
        if request.topics[0][1][0][1] < first_offset:
            return response
        return 0, [(TOPIC, [(0, 0, first_offset, first_offset, [], b"")])]

    replace_handler(kafka, kafka.fetch_batches, fetch_batches)


@pytest.mark.parametrize("has_topic_ids", [False, True])
@pytest.mark.parametrize("new_count", [1, 3])
def test_recreated_source_changes_nothing_in_backup(kafka, target, new_count, has_topic_ids):
    """Bug 135. The copier notices nothing, as when it has not reconnected yet."""
    kafka.has_topic_ids = has_topic_ids
    kafka.topics[TOPIC] = [create_log([b"old"] * 3)]
    kafka.commits = {"billing": {0: 3}}
    withhold_records(kafka, 3)
    with Follower(kafka, target) as follower:
        wait_until(lambda: read_commits(target, "billing") == {0: 3}, "the commit")
        kafka.topics[TOPIC] = [create_log([b"new"] * new_count)]
        kafka.settings = {"retention.ms": "1"}
        kafka.commits = {"billing": {0: 1}}
        assert "has diverged" in follower.wait_for_exit(1)
    kafka.topics[TOPIC].append(MockLog())
    assert "has diverged" in get_refusal(kafka, target)
    topic = target.query_admin("topic", "describe", TOPIC)
    assert (topic["config"], topic["partition_count"]) == ({}, 1)
    assert read_commits(target, "billing") == {0: 3}


@pytest.mark.parametrize("has_topic_ids", [False, True])
def test_source_that_is_replaced_right_after_an_append_adds_no_record(kafka, target, has_topic_ids):
    """Bug 220. The replacement follows the append of offset 3 within milliseconds."""
    kafka.has_topic_ids = has_topic_ids
    kafka.topics[TOPIC] = [log := create_log([b"old"] * 3)]
    with Follower(kafka, target, "--skip-groups") as follower:
        follower.wait_for_report(lambda report: report["copied_record_count"] == 3)
        log.append_values([b"old"])
        target.consume_lines(TOPIC, "--follow", "--count=4")
        kafka.topics[TOPIC] = [create_log([b"new"] * 9)]
        assert "has diverged" in follower.wait_for_exit(1)
    assert read_values(target) == list(enumerate([b"old"] * 4))


@pytest.mark.parametrize("uncopied_count", [0, 2])
@pytest.mark.parametrize("emptied_side", ["active", "standby"])
def test_failback_without_common_record_needs_stored_progress(source, target, emptied_side,
                                                              uncopied_count):
    """Bug 136."""
    active, standby = source, target
    active.create_topic(TOPIC, 1, 1)
    active.produce_lines(TOPIC, make_lines("first", 10))
    run_mirror(active, standby)
    active.produce_lines(TOPIC, make_lines("uncopied", uncopied_count))
    standby.run_admin("topic", "promote", TOPIC)
    standby.produce_lines(TOPIC, make_lines("second", 10))
    delete_records(active if emptied_side == "active" else standby, 10 + uncopied_count)
    active.run_admin("topic", "demote", TOPIC)
    if uncopied_count:
        assert "has diverged" in get_refusal(standby, active)
    else:
        run_mirror(standby, active)
        assert active.consume_lines(TOPIC, "--from", 10) == make_lines("second", 10)


@pytest.mark.parametrize("promoting_binary", [VRLOG, OLDEST_RELEASE], ids=["current", "oldest"])
def test_stored_progress_covers_only_verified_appends(kafka, target, promoting_binary):
    target.run_admin("upgrade", "revert", "--format-version", OLDEST_FORMAT)
    kafka.topics[TOPIC] = [log := create_log([b"a"])]
    run_mirror(kafka, target)
    log.append_values([b"b"])
    run_interrupted_mirror(kafka, target)
    run_mirror(kafka, target)
    delete_records(target, 2)
    log.append_values([b"c"])
    run_mirror(kafka, target)
    assert read_values(target) == [(2, b"c")]

    target.run_dev("stop", 1)
    target.run_dev("up", "--binary", promoting_binary)
    target.run_admin("topic", "promote", TOPIC)
    target.run_dev("stop", 1)
    target.run_dev("up", "--binary", VRLOG)
    target.produce_lines(TOPIC, ["own"])
    delete_records(target, 4)
    target.run_admin("topic", "demote", TOPIC)
    log.append_values([b"d", b"e"])
    assert "has diverged" in get_refusal(kafka, target)


def test_refuses_target_whose_unverified_append_was_deleted(kafka, target):
    kafka.topics[TOPIC] = [log := create_log([b"a"])]
    run_mirror(kafka, target)
    log.append_values([b"b"])
    run_interrupted_mirror(kafka, target)
    delete_records(target, 2)
    log.append_values([b"c"])
    kafka.settings, kafka.commits = {"retention.ms": "1"}, {"billing": {0: 1}}
    assert "has diverged" in get_refusal(kafka, target)
    with open_consumer(target) as consumer:
        assert list(consumer.end_offsets([TopicPartition(TOPIC, 0)]).values()) == [2]
    assert not target.query_admin("topic", "describe", TOPIC)["config"]
    assert not read_commits(target, "billing")


@pytest.mark.parametrize("run_first_mirror", [run_mirror, run_released_mirror])
def test_refuses_expired_records_after_emptied_partition(kafka, start_cluster, run_first_mirror):
    """Bug 216."""
    target = start_cluster(1)
    kafka.topics[TOPIC] = [log := create_log([b"a"])]
    run_first_mirror(kafka, target, "--config=retention.ms=1000", "--config=segment.ms=1000")
    wait_until(lambda: not target.consume_lines(TOPIC), "the expiry of the copy")
    log.start_offset = 5
    assert "deleted offsets [1, 5) before they were copied" in get_refusal(kafka, target)


def test_new_process_copies_lowered_commit_and_reports_kept_one(kafka, target):
    """Bug 217."""
    kafka.topics[TOPIC] = [create_log([b"value"] * 10)]
    for offset in (8, 2):
        kafka.commits = {"billing": {0: offset}}
        run_mirror(kafka, target)
        assert read_commits(target, "billing") == {0: offset}
    commit_offsets(target, "billing", {0: 5})
    assert "higher commit of its own" in get_refusal(kafka, target)
    assert read_commits(target, "billing") == {0: 5}


def test_refuses_records_that_were_restored_below_the_copy(kafka, target):
    """Bug 218."""
    kafka.topics[TOPIC] = [log := create_log([b"value"] * 10)]
    log.start_offset = 9
    run_mirror(kafka, target)
    log.start_offset = 0
    assert "offsets [0, 9) below the start of the copy" in get_refusal(kafka, target)


def test_refuses_header_key_that_it_cannot_read(source, target):
    """Bug 219."""
    source.create_topic(TOPIC, 1, 1)
    producer = KafkaProducer(bootstrap_servers=source.bootstrap, api_version=API_VERSION)
    producer.send(TOPIC, b"value", headers=[("trace\0id", b"1"), ("trace", b"2")]).get(60)
    producer.close()
    assert "contains U+0000" in get_refusal(source, target)
    assert not read_values(target)


def test_renumbering_continues_after_a_restore_from_the_copy(source, target):
    """Bug 240. The restored records carry the header of the first copy."""
    active, standby = source, target
    active.create_topic(TOPIC, 1, 1)
    active.produce_lines(TOPIC, ["deleted", "a", "b"])
    delete_records(active, 1)
    run_mirror(active, standby, "--renumber")
    assert "needs that option" in get_refusal(active, standby)
    active.run_admin("topic", "delete", TOPIC, "--purge")
    run_mirror(standby, active)
    run_mirror(standby, active, "--renumber")
    active.run_admin("topic", "promote", TOPIC)
    active.produce_lines(TOPIC, ["c"])
    commit_offsets(active, "billing", {0: 1})
    run_mirror(active, standby, "--renumber")
    assert read_values(standby) == list(enumerate([b"a", b"b", b"c"]))
    assert read_commits(standby, "billing") == {0: 1}


@pytest.mark.parametrize("arguments, is_emptied",
                         [([], False), (["--renumber"], False), (["--renumber"], True)])
def test_continues_target_of_release_1_4(kafka, target, arguments, is_emptied):
    kafka.topics[TOPIC] = [log := MockLog(100)]
    log.append_values([b"a"])
    run_released_mirror(kafka, target, *arguments)
    if is_emptied:
        delete_records(target, 1)
    log.append_values([b"b"])
    run_mirror(kafka, target, *arguments)
    assert target.consume_lines(TOPIC) == (["b"] if is_emptied else ["a", "b"])


def test_mirrors_of_different_topics_share_a_target(kafka, target):
    kafka.topics = {topic: [create_log([b"a"])] for topic in (TOPIC, "other")}
    kafka.commits = {"billing": {0: 1}}
    run_mirror(kafka, target, "--topic=other")
    kafka.topics[TOPIC][0].append_values([b"b"])
    run_mirror(kafka, target)
    assert target.consume_lines(TOPIC) == ["a", "b"]


def test_promotion_during_a_request_to_the_source_ends_all_changes(kafka, target):
    """Bug 145."""
    has_request, is_promoted = threading.Event(), threading.Event()

    def describe_after_promotion(request):
        has_request.set()
        is_promoted.wait(60)
        return kafka.describe_settings(request)

    kafka.topics[TOPIC] = [create_log([b"old"])]
    kafka.commits = {"billing": {0: 1}}
    with Follower(kafka, target) as follower:
        wait_until(lambda: read_commits(target, "billing") == {0: 1}, "the commit")
        replace_handler(kafka, kafka.describe_settings, describe_after_promotion)
        assert has_request.wait(60)
        target.run_admin("topic", "promote", TOPIC, "--force")
        target.produce_lines(TOPIC, ["unread"])
        kafka.commits, kafka.settings = {"billing": {0: 9}}, {"retention.ms": "1"}
        is_promoted.set()
        follower.wait_for_exit(0)
    assert read_commits(target, "billing") == {0: 1}
    assert not target.query_admin("topic", "describe", TOPIC)["config"]


def test_copies_commits_of_other_protocol_types(kafka, target):
    """Bug 246."""
    kafka.topics[TOPIC] = [create_log([b"a"])]
    kafka.commits = {"workers": {0: 1}}
    kafka.handlers[ListGroupsRequest[0]] = lambda _: (0, [("workers", "fleet")])
    run_mirror(kafka, target)
    assert read_commits(target, "workers") == {0: 1}


def test_source_that_overtook_renumbered_copy_does_not_shorten_its_retention(kafka, target):
    """Bug 135."""
    kafka.has_topic_ids = False
    kafka.topics[TOPIC] = [create_log([b"old"])]
    run_mirror(kafka, target, "--renumber")
    kafka.topics[TOPIC] = [log := MockLog(5)]
    kafka.settings = {"retention.ms": "1"}
    for _ in range(2):
        log.append_values([b"new"])
        assert "retention.ms is not copied" in run_mirror(kafka, target, "--renumber").stderr
    assert not target.query_admin("topic", "describe", TOPIC)["config"]
    kafka.settings = {"retention.ms": "-1"}
    run_mirror(kafka, target, "--renumber")
    assert target.query_admin("topic", "describe", TOPIC)["config"] == kafka.settings


def test_source_without_topic_ids_needs_a_common_record(kafka, target):
    """Bug 135."""
    kafka.has_topic_ids = False
    kafka.topics[TOPIC] = logs = [create_log([b"a"]), create_log([b"b"])]
    run_mirror(kafka, target)
    logs[0].append_values([b"c"])
    logs[0].start_offset = 1
    run_mirror(kafka, target)
    logs[0].append_values([b"d"])
    logs[0].start_offset, logs[1].start_offset = 2, 1
    assert "only --renumber continues" in get_refusal(kafka, target)
    run_mirror(kafka, target, "--renumber")
    assert read_values(target) == [(0, b"a"), (1, b"c"), (2, b"d"), (0, b"b")]


def test_follower_repeats_unchanged_commits(kafka, target):
    """The deletion stands for the expiry of the group, which takes 35 days."""
    kafka.topics[TOPIC] = [create_log([b"a", b"b"])]
    kafka.commits = {"billing": {0: 1}}
    run_mirror(kafka, target)
    with Follower(kafka, target, sync_interval="1ms") as follower:
        follower.wait_for_report(lambda report: report["group_count"] == 1)
        target.run_client("group", "delete", "billing")
        wait_until(lambda: read_commits(target, "billing") == {0: 1}, "the repeated commit")


@pytest.mark.parametrize("is_only_address, arguments",
                         [(False, []), (True, []), (True, ["--group=billing"])])
def test_commits_are_copied_after_a_source_node_died(cluster, target, is_only_address, arguments):
    """Bug 452."""
    cluster.create_topic(TOPIC)
    cluster.produce_lines(TOPIC, ["a", "b"])
    source = SimpleNamespace(bootstrap=cluster.get_kafka_address(3)) if is_only_address else cluster
    with Follower(source, target, *arguments):
        commit_offsets(cluster, "billing", {0: 1})
        wait_until(lambda: read_commits(target, "billing") == {0: 1}, "the first commit")
        cluster.run_dev("kill", 3)
        cluster.run_client("group", "reset", "billing", "--topic", TOPIC, "--to", 2)
        wait_until(lambda: read_commits(target, "billing") == {0: 2}, "the second commit", 120)


def test_lag_is_unknown_while_target_partition_is_unavailable(kafka, start_cluster):
    """Bug 239."""
    target = start_cluster(3)
    kafka.topics[TOPIC] = [create_log([b"a"])]
    with Follower(kafka, target, "--replicas=1", "--timeout=5m") as follower:
        follower.wait_for_report(lambda report: report["lag"] == 0)
        target.run_dev("kill", *target.list_members(TOPIC)[0])
        follower.wait_for_report(lambda report: report["lag"] is None and report["problem"])


@pytest.mark.parametrize("has_open_transaction", [False, True])
def test_run_fails_when_remaining_records_do_not_arrive(kafka, target, has_open_transaction):
    """Bug 447. An open transaction also hides the later records from a read_committed end."""
    def list_stable_offsets(request):
        [(_, [(_, timestamp)])] = request.topics
        offset = 0 if timestamp == EARLIEST_TIMESTAMP else 1 if request.isolation_level else 2
        return 0, [(TOPIC, [(0, 0, -1, offset)])]

    kafka.topics[TOPIC] = [log := create_log([b"a"])]
    log.batches.append((2, b""))
    withhold_records(kafka, 1)
    if has_open_transaction:
        del kafka.handlers[OffsetRequest[1]]
        kafka.handlers[OffsetRequest[2]] = list_stable_offsets
    assert "did not arrive within --timeout" in get_refusal(kafka, target, "--timeout=4s")
    assert read_values(target) == [(0, b"a")]
