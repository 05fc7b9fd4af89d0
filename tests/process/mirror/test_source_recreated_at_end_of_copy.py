"""A mirror refuses a recreated source also if that starts exactly at the end of the copy."""

import signal

import pytest

from harness.mirroring import TOPIC, Follower, get_refusal, run_mirror

pytestmark = pytest.mark.bug(135)


def delete_first_record(cluster):
    cluster.run_client("partition", "delete-records", TOPIC, 0, "--before", 1)


def recreate_topic(cluster):
    cluster.run_admin("topic", "delete", TOPIC, "--purge")
    cluster.create_topic(TOPIC, 1, 1)
    cluster.produce_lines(TOPIC, ["deleted", "new"])
    delete_first_record(cluster)


@pytest.fixture
def source(start_cluster):
    cluster = start_cluster(1)
    cluster.create_topic(TOPIC, 1, 1)
    cluster.produce_lines(TOPIC, ["old"])
    return cluster


@pytest.mark.parametrize("arguments", [[], ["--renumber"]])
def test_recreated_source_without_common_offset_is_refused(source, start_cluster, arguments):
    target = start_cluster(1)
    # Only the copier can notice the change before the next comparison.
    with Follower(source, target, *arguments, sync_interval="1h") as follower:
        follower.wait_for_report(lambda report: report["copied_record_count"] == 1)
        run_mirror(source, target, *arguments)
        follower.send_signal(signal.SIGSTOP)
        recreate_topic(source)
        follower.send_signal(signal.SIGCONT)
        assert "has diverged" in follower.wait_for_exit(1)
    assert "the source has topic_id=" in get_refusal(source, target, *arguments)
    assert target.consume_lines(TOPIC) == ["old"]


def test_same_source_without_common_offset_continues(source, start_cluster):
    target = start_cluster(1)
    run_mirror(source, target)
    source.produce_lines(TOPIC, ["new"])
    delete_first_record(source)
    run_mirror(source, target)
    assert target.consume_lines(TOPIC) == ["old", "new"]
