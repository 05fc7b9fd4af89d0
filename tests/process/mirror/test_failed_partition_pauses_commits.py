"""A partition that fails in the source of a running mirror stops no commits of other topics."""

import pytest

from harness.commands import wait_until
from harness.mirroring import TOPIC, Follower, commit_offsets, read_commits

pytestmark = pytest.mark.bug(481)


def start_clusters(start_cluster):
    """Returns the source and the target. Node 3 has only partition 1 of the topic "other"."""
    source, target = start_cluster(3), start_cluster(1)
    source.create_topic(TOPIC, 1, 1)
    source.create_topic("other", 2, 1)
    for topic, partition, node_id in ((TOPIC, 0, 1), ("other", 0, 1), ("other", 1, 3)):
        source.run_admin("partition", "move", topic, partition, "--nodes", node_id)
    source.produce_lines(TOPIC, ["a", "b"])
    return source, target


def test_commits_and_available_partitions_are_copied(start_cluster):
    source, target = start_clusters(start_cluster)
    commit_offsets(source, "group", {0: 1})
    with Follower(source, target, "--topic=other") as follower:
        follower.wait_for_report(lambda report: report["lag"] == 0)
        source.run_dev("kill", 3)
        follower.wait_for_report(lambda report: report["problem"])
        commit_offsets(source, "group", {0: 2})
        wait_until(lambda: read_commits(target, "group") == {0: 2}, "the commit", 45)
        follower.wait_for_report(lambda report: 'topic "other"' in (report["problem"] or ""))
        source.produce_lines("other", ["available"], "--partition=0")
        wait_until(lambda: target.consume_lines("other") == ["available"], "the record")
        source.run_dev("up")
        follower.wait_for_report(lambda report: report["topic_lags"] == {TOPIC: 0, "other": 0})


def test_promoted_suspended_topic_has_no_lag(start_cluster):
    source, target = start_clusters(start_cluster)
    # The copier of "other" runs for up to sync_interval after the notice of the promotion.
    with Follower(source, target, "--topic=other", sync_interval="1s") as follower:
        follower.wait_for_report(lambda report: report["lag"] == 0)
        source.run_dev("kill", 3)
        follower.wait_for_report(
            lambda report: 'topic "other" has an unavailable' in (report["problem"] or ""))
        target.run_admin("topic", "promote", "other", "--force")
        assert any("is promoted" in line for line in follower.stderr)
        source.produce_lines("other", ["late"], "--partition=0")
        source.produce_lines(TOPIC, ["c"])
        follower.wait_for_report(lambda report: report["copied_record_count"] >= 3
                                 and report["topic_lags"] == {TOPIC: 0})
