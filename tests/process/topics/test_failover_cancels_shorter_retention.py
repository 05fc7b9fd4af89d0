"""A planned failover keeps a shorter retention that is still in its delay."""

import pytest

from harness.commands import wait_until
from harness.mirroring import TOPIC, assert_refuses_producers, run_mirror

pytestmark = pytest.mark.bug(530)


def shorten_retention(cluster):
    cluster.create_topic(TOPIC, 1, 1)
    cluster.produce_lines(TOPIC, ["a"])
    cluster.run_admin("topic", "alter", TOPIC, "--config=retention.ms=3600000")


def test_reverse_mirror_keeps_the_requested_retention(start_cluster):
    source, target = start_cluster(1, record_deletion_delay="5s"), start_cluster(1)
    shorten_retention(source)
    source.run_admin("topic", "demote", TOPIC)
    run_mirror(source, target)
    target.run_admin("topic", "promote", TOPIC)
    run_mirror(target, source)
    for cluster in (source, target):
        assert cluster.query_admin("topic", "describe", TOPIC)["config"].get(
            "retention.ms") == "3600000"


def test_waiting_demotion_refuses_producers(start_cluster):
    cluster = start_cluster(1)
    shorten_retention(cluster)
    wait_until(lambda: "record_deletion_delay" in cluster.run_admin(
        "topic", "demote", TOPIC, "--timeout=1s", expected_status=1).stderr, "the confirmation")
    assert_refuses_producers(cluster)
    cluster.run_admin("topic", "alter", TOPIC, "--config=retention.ms=-1")
    cluster.run_admin("topic", "demote", TOPIC)
