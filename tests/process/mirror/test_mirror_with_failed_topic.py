"""A topic that a following mirror cannot copy does not stop its other topics."""

import pytest

from harness.commands import wait_until
from harness.mirroring import TOPIC, Follower, read_values, run_mirror
from harness.mock_kafka import MockLog

pytestmark = pytest.mark.bug(420)


def place_topics(cluster, node_ids):
    for topic, node_id in zip((TOPIC, "other"), node_ids):
        cluster.create_topic(topic, 1, 1)
        cluster.run_admin("partition", "move", topic, 0, "--nodes", node_id)
    cluster.wait_for_moves()


def create_topics(source, target, node_ids):
    place_topics(source, node_ids)
    for topic in (TOPIC, "other"):
        source.produce_lines(topic, ["old"])
    run_mirror(source, target, "--topic=other")
    source.produce_lines(TOPIC, ["new"])


def test_diverged_topic(start_cluster):
    source, target = start_cluster(1), start_cluster(1)
    create_topics(source, target, [1, 1])
    source.run_admin("topic", "delete", "other", "--purge")
    source.create_topic("other", 1, 1)
    with Follower(source, target, "--topic=other") as follower:
        wait_until(lambda: target.consume_lines(TOPIC) == ["old", "new"], "the copy")
        follower.wait_for_report(lambda report: "has diverged" in (report["problem"] or ""))
        target.run_admin("topic", "promote", TOPIC)
        assert "has diverged" in follower.wait_for_exit(1)
    assert target.consume_lines("other") == ["old"]


def check_resumption(follower, failed_cluster, target):
    """Node 3 of failed_cluster is down, and has the topic "other"."""
    # The timeout is below the default of --timeout.
    wait_until(lambda: target.consume_lines(TOPIC)[-1] == "last", "the copy", 45)
    follower.wait_for_report(lambda report: 'topic "other"' in (report["problem"] or ""))
    failed_cluster.run_dev("up")
    follower.wait_for_report(lambda report: report["lag"] == 0)
    assert target.consume_lines("other") == ["old", "new"]


def test_unavailable_topic(start_cluster):
    source, target = start_cluster(3), start_cluster(1)
    create_topics(source, target, [1, 3])
    source.produce_lines("other", ["new"])
    source.produce_lines(TOPIC, ["last"])
    source.run_dev("kill", 3)
    with Follower(source, target, "--topic=other") as follower:
        check_resumption(follower, source, target)


def test_unavailable_topic_of_target(start_cluster):
    source, target = start_cluster(1), start_cluster(3)
    place_topics(target, [1, 3])
    create_topics(source, target, [1, 1])
    with Follower(source, target, "--topic=other", "--threads=1") as follower:
        follower.wait_for_report(lambda report: report["topic_lags"] == {TOPIC: 0, "other": 0})
        target.run_dev("kill", 3)
        source.produce_lines("other", ["new"])
        follower.wait_for_report(lambda report: report["problem"])
        source.produce_lines(TOPIC, ["last"])
        check_resumption(follower, target, target)


@pytest.mark.parametrize("failed_topic", ["event", "events.eu"])
@pytest.mark.parametrize("failure", ["has a gap", "is in use", "partition_count"])
def test_failed_topic_with_an_overlapping_name(kafka, target, failed_topic, failure):
    kafka.topics[TOPIC] = [log := MockLog()]
    kafka.topics[failed_topic] = [failed_log := MockLog()]
    failed_log.append_values([b"a", b"b"], offset_step=2 if failure == "has a gap" else 1)
    if failure == "has a gap":
        target.run_admin("upgrade", "revert", "--format-version=7")
    elif failure == "is in use":
        target.create_topic(failed_topic, 1, 1)
        target.produce_lines(failed_topic, ["own"])
    elif failure == "partition_count":
        target.create_topic(failed_topic, 2, 1)
    with Follower(kafka, target, f"--topic={failed_topic}") as follower:
        follower.wait_for_report(lambda report: failure in (report["problem"] or ""))
        log.append_values([b"new"])
        wait_until(lambda: read_values(target) == [(0, b"new")], "the copy of the other topic")
        target.run_admin("topic", "promote", TOPIC)
        assert f'topic "{failed_topic}"' in follower.wait_for_exit(1)
