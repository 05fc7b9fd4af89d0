"""A mirror deletes the commits that the source has deleted, and no others."""

import pytest
from kafka.protocol.admin import ListGroupsRequest

from harness.commands import wait_until
from harness.mirroring import (TOPIC, Follower, commit_offsets, get_refusal, make_lines,
                               open_consumer, read_commits, run_mirror)
from harness.mock_kafka import MockLog

pytestmark = pytest.mark.bug(253)


@pytest.fixture
def clusters(start_cluster):
    """The active cluster and its standby, which both have a commit of the group "billing"."""
    active, standby = start_cluster(1), start_cluster(1)
    active.create_topic(TOPIC, 1, 1)
    active.produce_lines(TOPIC, make_lines("record", 10))
    commit_offsets(active, "billing", {0: 8})
    run_mirror(active, standby)
    assert read_commits(standby, "billing") == {0: 8}
    return active, standby


def fail_over(source, target):
    source.run_admin("topic", "demote", TOPIC)
    run_mirror(source, target)
    target.run_admin("topic", "promote", TOPIC)


def test_follower_copies_deletion_and_undeletion(clusters):
    active, standby = clusters
    with Follower(active, standby) as follower:
        follower.wait_for_report(lambda report: report["group_count"] == 1)
        active.run_client("group", "delete", "billing")
        wait_until(lambda: not read_commits(standby, "billing"), "the deletion")
        active.run_client("group", "undelete", "billing")
        wait_until(lambda: read_commits(standby, "billing") == {0: 8}, "the restored commit")


def test_failover_omits_deleted_commit_and_keeps_those_of_the_standby(clusters):
    active, standby = clusters
    commit_offsets(active, "audit", {0: 3})
    run_mirror(active, standby)
    commit_offsets(standby, "audit", {0: 4})
    commit_offsets(standby, "reports", {0: 5})
    for group in ("billing", "audit"):
        active.run_client("group", "delete", group)
    run_mirror(active, standby)
    assert [read_commits(standby, group) for group in ("billing", "audit", "reports")] == [
        {}, {0: 4}, {0: 5}]
    standby.run_client("group", "undelete", "billing")
    run_mirror(active, standby)
    assert read_commits(standby, "billing") == {0: 8}


def test_failback_copies_deletion(clusters):
    active, standby = clusters
    fail_over(active, standby)
    standby.run_client("group", "delete", "billing")
    fail_over(standby, active)
    assert not read_commits(active, "billing")


def test_failback_keeps_commit_that_the_standby_refused(clusters):
    active, standby = clusters
    commit_offsets(active, "audit", {0: 3})
    with open_consumer(standby, group_id="audit") as consumer:
        consumer.subscribe([TOPIC])
        wait_until(lambda: (consumer.poll(100), consumer.assignment())[1], "the assignment")
        assert "has members on the target" in get_refusal(active, standby)
    standby.run_admin("topic", "promote", TOPIC)
    active.run_admin("topic", "demote", TOPIC)
    run_mirror(standby, active)
    assert read_commits(active, "audit") == {0: 3}


def test_reports_deletion_that_members_prevent(clusters):
    active, standby = clusters
    active.run_client("group", "delete", "billing")
    with open_consumer(standby, group_id="billing") as consumer:
        consumer.subscribe([TOPIC])
        wait_until(lambda: (consumer.poll(100), consumer.assignment())[1], "the assignment")
        assert "keeps offsets that the source has deleted" in get_refusal(active, standby)
    assert read_commits(standby, "billing") == {0: 8}


def test_backup_keeps_commits_that_a_restored_source_lacks(clusters):
    active, standby = clusters
    active.run_admin("topic", "delete", TOPIC, "--purge")
    run_mirror(standby, active, "--skip-groups")
    assert "restored without the offsets" in get_refusal(active, standby)
    assert read_commits(standby, "billing") == {0: 8}


def test_unlisted_group_is_no_deletion(kafka, start_cluster):
    target = start_cluster(1)
    kafka.topics[TOPIC] = [MockLog(5), MockLog(5)]
    kafka.commits = {"billing": {0: 5, 1: 5}}
    run_mirror(kafka, target)
    kafka.handlers[ListGroupsRequest[0]] = lambda _: (0, [])
    kafka.commits = {"billing": {1: 5}}
    run_mirror(kafka, target)
    assert read_commits(target, "billing") == {1: 5}
