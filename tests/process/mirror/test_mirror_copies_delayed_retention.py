"""A mirror copies a shorter retention only once the source can no longer undo it."""

import pytest

from harness.commands import wait_until
from harness.mirroring import TOPIC, Follower, run_mirror

pytestmark = pytest.mark.bug(157)


def read_config(cluster):
    return cluster.query_admin("topic", "describe", TOPIC)["config"]


@pytest.mark.parametrize("has_copy", [False, True])
@pytest.mark.parametrize("key", ["retention.ms", "retention.bytes"])
def test_backup_gets_the_enforced_limit(start_cluster, key, has_copy):
    source, target = start_cluster(1), start_cluster(1, record_deletion_delay="0s")
    source.create_topic(TOPIC, 1, 1, {key: "900000000"})
    source.produce_lines(TOPIC, ["a", "b"])
    if has_copy:
        run_mirror(source, target)
    source.run_admin("topic", "alter", TOPIC, f"--config={key}=30")
    notices = run_mirror(source, target).stderr
    assert read_config(target) == {key: "900000000"}
    assert f"the shorter {key} is not copied until its delay" in notices
    assert target.consume_lines(TOPIC) == ["a", "b"]


def test_shorter_limit_is_copied_after_its_delay(start_cluster):
    source, target = start_cluster(1, record_deletion_delay="1s"), start_cluster(1)
    source.create_topic(TOPIC, 1, 1)
    with Follower(source, target) as follower:
        follower.wait_for_report(lambda report: report["lag"] == 0)
        source.run_admin("topic", "alter", TOPIC, "--config=retention.ms=1h")
        wait_until(lambda: read_config(target) == {"retention.ms": "3600000"}, "the shorter limit")


def test_names_topic_whose_copy_retains_less(start_cluster):
    source, target = start_cluster(1), start_cluster(1)
    source.create_topic(TOPIC, 1, 1)
    source.produce_lines(TOPIC, ["a", "b"])
    notice = "the target has deleted records that the source retains"
    assert notice not in run_mirror(source, target).stderr
    target.run_client("partition", "delete-records", TOPIC, 0, "--before", 1)
    assert notice in run_mirror(source, target).stderr
