"""A topic that a following mirror cannot copy does not stop its other topics."""

import pytest

from harness.commands import wait_until
from harness.symptoms import check_symptom
from mirroring import TOPIC, Follower, run_mirror


def create_topics(source, target, node_ids):
    for topic, node_id in zip((TOPIC, "other"), node_ids):
        source.create_topic(topic, 1, 1)
        source.run_admin("partition", "move", topic, 0, "--nodes", node_id)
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


@pytest.mark.known_bug(420)
def test_unavailable_topic(start_cluster):
    source, target = start_cluster(3), start_cluster(1)
    create_topics(source, target, [1, 3])
    source.run_dev("kill", 3)
    with Follower(source, target, "--topic=other"), check_symptom():
        wait_until(lambda: target.consume_lines(TOPIC) == ["old", "new"], "the copy", 12)
