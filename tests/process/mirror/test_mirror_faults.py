"""Crashes of each party, competing mirrors, and sources that no longer match their copy."""

import random
import signal
import time

import pytest

from harness.commands import wait_until
from harness.faults.background import repeat_in_background
from harness.mirroring import (TOPIC, Follower, get_refusal, make_lines, read_values, run_mirror,
                               wait_for_copy)
from harness.mock_kafka import MockLog


def count_records(cluster):
    return cluster.run_client("consume", TOPIC, expected_status=None).stdout.count("\n")


def wait_for_more_records(cluster):
    initial_count = count_records(cluster)
    wait_until(lambda: count_records(cluster) > initial_count, "more records in the target")


def test_two_mirrors_survive_crashes_of_every_party(source, cluster):
    source.create_topic(TOPIC, 4, 1)
    with (Follower(source, cluster) as steady_follower,
          repeat_in_background(lambda: source.produce_lines(
              TOPIC, make_lines(time.monotonic(), 20), "--partition", random.randrange(4)), 0.02)):
        for victim, node_ids in ((cluster, [1]), (source, [1]), (cluster, [1, 2, 3])):
            with Follower(source, cluster) as follower:
                wait_for_more_records(cluster)
                victim.run_dev("kill", *node_ids)
                victim.run_dev("start", *node_ids)
                wait_for_more_records(cluster)
                assert follower.poll() is None and steady_follower.poll() is None
    run_mirror(source, cluster)
    wait_for_copy(source, cluster)
    cluster.wait_until_healthy()
    cluster.run_admin("cluster", "verify")


def test_renumbering_mirrors_duplicate_nothing(kafka, target):
    kafka.topics[TOPIC] = [log := MockLog()]
    values = []

    def append_values():
        values.extend(batch := [b"%d" % (len(values) + index) for index in range(7)])
        log.append_values(batch, offset_step=3)

    with (Follower(kafka, target, "--renumber") as follower,
          repeat_in_background(append_values, 0.02)):
        for _ in range(3):
            with Follower(kafka, target, "--renumber") as competitor:
                # One mirror can win every race, so only a pause makes both of them append.
                competitor.wait_for_report(bool)
                follower.send_signal(signal.SIGSTOP)
                competitor.wait_for_report(lambda report: report["copied_record_count"] > 0)
                follower.send_signal(signal.SIGCONT)
                wait_for_more_records(target)
        assert follower.poll() is None
    run_mirror(kafka, target, "--renumber")
    assert read_values(target) == list(enumerate(values))


def test_replicas_that_missed_start_offset_catch_up(kafka, cluster):
    kafka.topics[TOPIC] = [log := MockLog(start := 3 << 32), MockLog(start)]
    log.append_values([b"a", b"b"])
    cluster.create_topic(TOPIC, 2)
    cluster.run_dev("kill", 3)
    run_mirror(kafka, cluster)
    cluster.run_dev("start", 3)
    cluster.wait_until_healthy()
    cluster.wipe_node(1)
    cluster.run_dev("start", 1)
    wait_until(lambda: cluster.run_admin("cluster", "verify", expected_status=None).returncode == 0,
               "equal replicas")
    cluster.wait_until_healthy()
    cluster.run_dev("kill", 2)
    log.append_values([b"c"])
    run_mirror(kafka, cluster)
    assert cluster.consume_lines(TOPIC, "--partition=0", "--from", start + 1) == ["b", "c"]


@pytest.mark.parametrize("new_count, evidence", [(1, "the source ends at offset=1"),
                                                 (9, "record at offset=2 differs")])
def test_refuses_recreated_source(kafka, target, new_count, evidence):
    kafka.topics[TOPIC] = [log := MockLog()]
    log.append_values([b"old"] * 3)
    with Follower(kafka, target) as follower:
        for _ in range(2):
            follower.wait_for_report(lambda report: report["copied_record_count"] == 3)
        # No fetch fails, so only the records reveal the replacement.
        (new_log := MockLog()).append_values([b"new"] * new_count)
        kafka.topics[TOPIC] = [new_log]
        assert evidence in follower.wait_for_exit(1)
    kafka.settings = {"retention.ms": "1"}
    assert evidence in get_refusal(kafka, target)
    assert read_values(target) == list(enumerate([b"old"] * 3))
    assert not target.query_admin("topic", "describe", TOPIC)["config"]


def test_refuses_source_whose_retention_overtook_copy(kafka, target):
    kafka.topics[TOPIC] = [log := MockLog()]
    log.append_values([b"a"])
    run_mirror(kafka, target)
    log.append_values([b"b"])
    log.start_offset = 1
    run_mirror(kafka, target)
    log.start_offset = 5
    assert "deleted offsets [2, 5) before they were copied" in get_refusal(kafka, target)
    assert read_values(target) == [(0, b"a"), (1, b"b")]
