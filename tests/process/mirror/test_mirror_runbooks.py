"""The runbooks of docs/operating/mirror.md, step by step."""

import json

from harness.commands import wait_until
from harness.mirroring import (TOPIC, Follower, assert_refuses_producers, commit_offsets,
                               get_refusal, make_lines, read_commit_metadata, read_commits,
                               read_records, read_values, run_mirror, wait_for_copy)
from harness.mock_kafka import MockLog


def test_migrates_from_kafka(kafka, cluster):
    start = 5_000_000_000
    kafka.topics[TOPIC] = [log := MockLog(start), MockLog(70)]
    kafka.settings = {"retention.ms": "604800000", "min.insync.replicas": "3", "vendor.tier": "hot"}
    log.append_values([b"a", b"b"])
    with Follower(kafka, cluster) as follower:
        follower.wait_for_report(lambda report: report["lag"] == 0)
        assert_refuses_producers(cluster)
    log.append_values([b"c"])
    kafka.commits["billing"] = {0: start + 1, 1: 70}
    result = run_mirror(kafka, cluster, "--json")
    assert "vendor.tier" in result.stderr
    assert json.loads(result.stdout) == {"copied_record_count": 1, "group_count": 1, "lag": 0,
                                         "topic_lags": {TOPIC: 0}, "problem": None}
    cluster.run_admin("topic", "promote", TOPIC)

    for index in (0, 1):
        cluster.produce_lines(TOPIC, ["new"], "--partition", index)
    assert read_values(cluster) == [*enumerate([b"a", b"b", b"c", b"new"], start), (70, b"new")]
    assert read_commits(cluster, "billing") == kafka.commits["billing"]
    assert read_commit_metadata(cluster, "billing") == {"note"}
    assert cluster.query_admin("topic", "describe", TOPIC)["config"] == {
        "retention.ms": "604800000", "min.insync.replicas": "2"}
    assert "is promoted" in get_refusal(kafka, cluster)


def test_fails_over_to_standby_and_back(source, target):
    active, standby = source, target
    active.create_topic(TOPIC, 1, 1)
    active.produce_lines(TOPIC, make_lines("first", 10))
    commit_offsets(active, "billing", {0: 6})
    with Follower(active, standby) as follower:
        wait_until(lambda: read_commits(standby, "billing") == {0: 6}, "the commit")
        wait_for_copy(active, standby)
        active.run_dev("kill", 1)
        follower.wait_for_report(lambda report: "source" in (report["problem"] or ""))
        standby.run_admin("topic", "promote", TOPIC, "--force")
        standby.produce_lines(TOPIC, make_lines("second", 10))
        assert "is promoted" in follower.wait_for_exit(0)
    commit_offsets(standby, "billing", {0: 15})

    active.run_dev("start", 1)
    active.produce_lines(TOPIC, ["never copied"])
    assert "is not a mirror target" in get_refusal(standby, active)
    active.run_admin("topic", "demote", TOPIC)
    assert "record at offset=10 differs" in get_refusal(standby, active)
    active.run_admin("topic", "delete", TOPIC)
    active.run_admin("topic", "undelete", TOPIC, "--as", "events-old")
    run_mirror(standby, active)
    standby.produce_lines(TOPIC, ["last"])

    standby.run_admin("topic", "demote", TOPIC)
    assert_refuses_producers(standby)
    run_mirror(standby, active)
    active.run_admin("topic", "promote", TOPIC)
    active.produce_lines(TOPIC, ["third"])
    assert json.loads(run_mirror(active, standby, "--json").stdout)["copied_record_count"] == 1
    assert read_records(active) == read_records(standby)
    assert active.consume_lines(TOPIC) == [*make_lines("first", 10), *make_lines("second", 10),
                                           "last", "third"]
    assert read_commits(active, "billing") == {0: 15}
    assert active.consume_lines("events-old", "--from", 10) == ["never copied"]


def test_restores_one_topic_from_standby(source, target):
    active, standby = source, target
    for topic in (TOPIC, "other"):
        active.create_topic(topic, 1, 1, {"retention.ms": "90d"})
        active.produce_lines(topic, make_lines(topic, 10))
    commit_offsets(active, "billing", {0: 6})
    expected = read_records(active)
    with Follower(active, standby, "--topic=other") as follower:
        wait_until(lambda: read_commits(standby, "billing") == {0: 6}, "the commit")
        wait_for_copy(active, standby)
        active.run_admin("topic", "delete", TOPIC, "--purge")
        assert "does not exist in the source" in follower.wait_for_exit(1)

    run_mirror(standby, active)
    active.run_admin("topic", "promote", TOPIC)
    assert read_records(active) == expected
    assert read_commits(active, "billing") == {0: 6}
    assert active.query_admin("topic", "describe", TOPIC)["config"] == {
        "retention.ms": "7776000000"}
    with Follower(active, standby, "--topic=other"):
        for topic in (TOPIC, "other"):
            active.produce_lines(topic, ["new"])
            wait_for_copy(active, standby, topic)
