"""A promotion that can lose records needs --force."""

import threading
import time

import pytest
from kafka.protocol.fetch import FetchRequest

from harness.commands import wait_until
from harness.mirroring import (TOPIC, Follower, assert_refuses_producers, get_refusal,
                               read_commits, read_values, run_mirror)
from harness.mock_kafka import MockLog
from harness.releases.release_binaries import PREVIOUS_FORMAT, PREVIOUS_RELEASE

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
    # The lag is that of the time before the promotion.
    target.run_admin("topic", "demote", TOPIC)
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
    target.run_admin("upgrade", "revert", "--format-version", PREVIOUS_FORMAT)
    run_mirror(kafka, target)
    target.run_dev("stop", 1)
    target.run_dev("up", "--binary", PREVIOUS_RELEASE)
    target.run_admin("topic", "promote", TOPIC, "--force")
    target.produce_lines(TOPIC, ["new"])
