"""A failback does not give the original cluster the shorter retention of its standby."""

import pytest

from harness.commands import wait_until
from mirroring import TOPIC, Follower, run_mirror

LONG_LIMIT = "900000000"
SHORT_LIMIT = "3600000"


def read_limit(cluster, key="retention.ms"):
    return cluster.query_admin("topic", "describe", TOPIC)["config"][key]


def fail_over(start_cluster, *mirror_arguments, key="retention.ms"):
    """Returns the original cluster, which is demoted, and the promoted standby."""
    original, standby = (start_cluster(1, record_deletion_delay="0s") for _ in range(2))
    original.create_topic(TOPIC, 1, 1, {key: LONG_LIMIT})
    original.produce_lines(TOPIC, ["a", "b"])
    run_mirror(original, standby, *mirror_arguments)
    original.run_admin("topic", "demote", TOPIC)
    standby.run_admin("topic", "promote", TOPIC)
    standby.produce_lines(TOPIC, ["c"])
    return original, standby


@pytest.mark.parametrize("key", ["retention.ms", "retention.bytes"])
def test_failback_keeps_the_longer_limit(start_cluster, key):
    original, standby = fail_over(start_cluster, f"--config={key}={SHORT_LIMIT}", key=key)
    for arguments in ([], ["--skip-settings"], [f"--config={key}={LONG_LIMIT}"], []):
        notices = run_mirror(standby, original, *arguments).stderr
        assert read_limit(original, key) == LONG_LIMIT
    assert f"the lower {key} is not copied" in notices
    assert original.consume_lines(TOPIC) == ["a", "b", "c"]


def test_changes_are_copied_once_the_limits_were_equal(start_cluster):
    original, standby = fail_over(start_cluster, f"--config=retention.ms={SHORT_LIMIT}")
    run_mirror(standby, original, f"--config=retention.ms={SHORT_LIMIT}")
    assert read_limit(original) == SHORT_LIMIT
    standby.run_admin("topic", "alter", TOPIC, "--config=retention.ms=1800000")
    with Follower(standby, original):
        wait_until(lambda: read_limit(original) == "1800000", "the shorter limit")


def test_promotion_ends_the_copying_of_shorter_limits(start_cluster):
    original, standby = fail_over(start_cluster)
    run_mirror(standby, original)
    standby.run_admin("topic", "demote", TOPIC)
    original.run_admin("topic", "promote", TOPIC)
    run_mirror(original, standby, f"--config=retention.ms={SHORT_LIMIT}")
    original.run_admin("topic", "demote", TOPIC)
    standby.run_admin("topic", "promote", TOPIC)
    run_mirror(standby, original)
    assert read_limit(original) == LONG_LIMIT
