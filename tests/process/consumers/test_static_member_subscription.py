"""A static member that restarts with another subscription gets a new assignment."""

import pytest

from harness.symptoms import check_symptom

pytestmark = pytest.mark.bug(228)


def consume_as_static_member(cluster, start_driver, topic):
    """Returns the first value, and ends without a commit."""
    consumer = start_driver(cluster, "confluent", "consume_records", topic, "group", config={
        "group.instance.id": "member", "session.timeout.ms": 300_000, "enable.auto.commit": False})
    consumer.wait_for_events("consumed")
    consumer.kill_process()
    return consumer.get_events("consumed")[0]["value"]


def test_restarted_static_member_reads_its_new_topic(start_cluster, start_driver):
    cluster = start_cluster(1)
    for topic in ("old", "new"):
        cluster.create_topic(topic, 1, 1)
        cluster.produce_lines(topic, [topic])
    values = [consume_as_static_member(cluster, start_driver, topic) for topic in ("old", "new")]
    with check_symptom():
        assert values == ["old", "new"]
