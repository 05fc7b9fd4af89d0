"""A promotion that can lose records needs --force."""

import json
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from kafka.protocol.fetch import FetchRequest
from kafka.protocol.offset import OffsetRequest

from harness.commands import run_command, wait_until
from harness.mirroring import (TOPIC, Follower, assert_refuses_producers, get_refusal,
                               make_mirror_command, read_commit_metadata, read_commits,
                               read_values, run_mirror)
from harness.mock_kafka import MockLog
from harness.releases.release_binaries import OLDEST_FORMAT, OLDEST_RELEASE
from harness.symptoms import check_symptom

pytestmark = pytest.mark.bug(1203)


def get_promotion_refusal(cluster):
    message = cluster.run_admin("topic", "promote", TOPIC, expected_status=1).stderr
    assert "--force" in message
    assert_refuses_producers(cluster)
    return message


@pytest.fixture
def log(kafka):
    kafka.topics[TOPIC] = [log := MockLog()]
    log.append_values([b"a"])
    return log


def test_incomplete_copy_needs_force(kafka, log, target):
    target.run_admin("upgrade", "revert", "--format-version=7")
    run_mirror(kafka, target)
    log.append_values([b"b", b"c"], offset_step=2)
    assert "has a gap" in get_refusal(kafka, target)
    assert "lacked 3 records" in get_promotion_refusal(target)
    target.run_admin("topic", "promote", TOPIC, "--force")
    target.produce_lines(TOPIC, ["new"])
    target.run_admin("topic", "promote", TOPIC)


@pytest.mark.bug(1942)
def test_failure_before_the_first_comparison_needs_force(kafka, log, target):
    kafka.handlers[OffsetRequest[1]] = lambda request: None
    get_refusal(kafka, target, "--timeout=2s")
    assert "1 of 1 partitions have no current comparison" in get_promotion_refusal(target)
    kafka.handlers[OffsetRequest[1]] = kafka.list_offsets
    run_mirror(kafka, target)
    target.run_admin("topic", "promote", TOPIC)


@pytest.mark.bug(1942)
@pytest.mark.parametrize("topic_option", [TOPIC, "ev*"])
def test_failed_run_invalidates_the_previous_comparison(source, target, topic_option):
    source.create_topic(TOPIC, 1, 1)
    run_mirror(source, target)
    source.produce_lines(TOPIC, ["a"])
    source.run_dev("kill", 1)
    command = make_mirror_command(source, target)
    run_command(*command[:-1], topic_option, "--timeout=2s", expected_status=1)
    assert "no current comparison" in get_promotion_refusal(target)


@pytest.mark.bug(1942)
def test_failed_run_keeps_the_comparison_of_another_topic(kafka, log, target):
    run_mirror(kafka, target)
    command = make_mirror_command(kafka, target)
    run_command(*command[:-1], "other", "--timeout=2s", expected_status=1)
    target.run_admin("topic", "promote", TOPIC)


@pytest.mark.known_bug(5990)
def test_pattern_keeps_the_comparison_of_a_topic_from_another_source(kafka, log, source, target):
    run_mirror(kafka, target)
    source.create_topic("events-west", 1, 1)
    run_command(*make_mirror_command(source, target)[:-1], "ev*")
    result = target.run_admin("topic", "promote", TOPIC, expected_status=None)
    with check_symptom():
        assert result.returncode == 0, result.stderr


@pytest.mark.bug(1942)
def test_comparison_before_a_demotion_permits_no_promotion(kafka, log, target):
    run_mirror(kafka, target)
    target.run_admin("topic", "promote", TOPIC)
    target.run_admin("topic", "demote", TOPIC)
    log.append_values([b"b"])
    assert "no current comparison" in get_promotion_refusal(target)
    run_mirror(kafka, target)
    target.run_admin("topic", "promote", TOPIC)


@pytest.mark.bug(1942)
def test_single_comparison_permits_no_promotion(kafka, target):
    def list_offsets(request):
        if read_commits(target, "vrlog-mirror"):
            has_first_comparison.set()
            may_compare.wait(60)
        return kafka.list_offsets(request)

    has_first_comparison, may_compare = threading.Event(), threading.Event()
    kafka.topics[TOPIC] = [MockLog()]
    kafka.handlers[OffsetRequest[1]] = list_offsets
    with ThreadPoolExecutor() as executor:
        mirror = executor.submit(run_mirror, kafka, target)
        try:
            assert has_first_comparison.wait(60)
            assert "had just connected" in get_promotion_refusal(target)
        finally:
            may_compare.set()
        mirror.result()
    target.run_admin("topic", "promote", TOPIC)


@pytest.mark.bug(1942)
def test_missing_partition_needs_force(kafka, log, target):
    run_mirror(kafka, target)
    kafka.topics[TOPIC].append(added_log := MockLog())
    added_log.append_values([b"b"])
    # The target refuses this setting, and the partition count with it.
    get_refusal(kafka, target, "--config=min.insync.replicas=3")
    assert "1 of 2 partitions have no current comparison" in get_promotion_refusal(target)
    run_mirror(kafka, target)
    target.run_admin("topic", "promote", TOPIC)


def test_source_with_running_producer_needs_force(kafka, log, target):
    def fetch_batches(request):
        if log.end_offset == 1:
            log.append_values([b"b"])
        return kafka.fetch_batches(request)

    kafka.handlers[FetchRequest[4]] = fetch_batches
    run_mirror(kafka, target)
    assert "still got records" in get_promotion_refusal(target)
    run_mirror(kafka, target)
    target.run_admin("topic", "promote", TOPIC)


def test_transaction_marker_is_no_lag(kafka, log, target):
    log.append_transaction([b"b"], is_committed=True)
    run_mirror(kafka, target, "--renumber")
    target.run_admin("topic", "promote", TOPIC)


def test_promotion_waits_for_a_following_mirror(kafka, log, target):
    def fetch_batches(request):
        is_readable.wait(60)
        return kafka.fetch_batches(request)

    is_readable = threading.Event()
    kafka.handlers[FetchRequest[4]] = fetch_batches
    with Follower(kafka, target) as follower:
        wait_until(lambda: read_commits(target, "vrlog-mirror"), "the stored lag")
        message = target.run_admin("topic", "promote", TOPIC, "--timeout=1s",
                                   expected_status=1).stderr
        assert "timeout=1s expired" in message and "lacked 1 records" in message
        is_readable.set()
        target.run_admin("topic", "promote", TOPIC)
        follower.wait_for_exit(0)
    assert read_values(target) == [(0, b"a")]


@pytest.mark.bug(1940)
def test_first_comparisons_of_a_following_mirror_permit_no_promotion(kafka, log, target):
    run_mirror(kafka, target)
    with Follower(kafka, target, sync_interval="1h") as follower:
        # The report follows two comparisons, between which a running producer need not append.
        follower.wait_for_report(lambda report: report["lag"] == 0)
        message = target.run_admin("topic", "promote", TOPIC, "--timeout=1s",
                                   expected_status=1).stderr
        assert "had just connected" in message
    assert_refuses_producers(target)


@pytest.mark.bug(1930)
def test_comparison_before_the_last_append_permits_no_promotion(kafka, log, target):
    def list_offsets(request):
        with source_lock:
            return kafka.list_offsets(request)

    def fetch_batches(request):
        with source_lock:
            return kafka.fetch_batches(request)

    def is_stored_lag_zero():
        lags = [json.loads(text).get("lag", {})
                for text in read_commit_metadata(target, "vrlog-mirror")]
        return any(lag.get("record_count") == 0 and not lag["is_source_growing"] for lag in lags)

    source_lock = threading.Lock()
    kafka.handlers |= {OffsetRequest[1]: list_offsets, FetchRequest[4]: fetch_batches}
    with Follower(kafka, target) as follower:
        follower.wait_for_report(lambda report: report["lag"] == 0)
        wait_until(is_stored_lag_zero, "a stored lag of 0")
        # The lock delays the next comparison, which otherwise follows within --sync-interval.
        with source_lock:
            log.append_values([b"b"])
            result = target.run_admin("topic", "promote", TOPIC, "--timeout=2s",
                                      expected_status=None)
        wait_until(lambda: len(read_values(target)) == 2, "the copy")
        target.run_admin("topic", "promote", TOPIC)
    assert result.returncode == 1 and "--force" in result.stderr


def test_unreachable_source_needs_force(source, target):
    source.create_topic(TOPIC, 1, 1)
    with Follower(source, target) as follower:
        follower.wait_for_report(lambda report: report["lag"] == 0)
        source.run_dev("kill", 1)
        # The stored lag expires 10 s after the missed comparison.
        expiry_time = time.time() + 10.2
        wait_until(lambda: time.time() > expiry_time, "the expiry of the lag")
        assert "does not reach the source" in get_promotion_refusal(target)
        target.run_admin("topic", "promote", TOPIC, "--force")
        follower.wait_for_exit(0)


def test_force_is_accepted_for_a_node_of_the_previous_release(kafka, log, target):
    target.run_admin("upgrade", "revert", "--format-version", OLDEST_FORMAT)
    run_mirror(kafka, target)
    target.run_dev("stop", 1)
    target.run_dev("up", "--binary", OLDEST_RELEASE)
    target.run_admin("topic", "promote", TOPIC, "--force")
    target.produce_lines(TOPIC, ["new"])
