"""A failback does not give the original cluster the shorter retention of its standby."""

import pytest

from harness.commands import VRLOG, wait_until
from harness.mirroring import TOPIC, Follower, run_mirror
from harness.releases.release_binaries import OLDEST_RELEASE
from harness.scenarios.formats import restart_with_binary, revert_to_format

pytestmark = pytest.mark.bug(162)

LONG_LIMIT = "900000000"
SHORT_LIMIT = "3600000"


def read_limit(cluster, key="retention.ms"):
    return cluster.query_admin("topic", "describe", TOPIC)["config"][key]


def wait_for_enforced_limits(cluster):
    wait_until(lambda: "enforced_retention" not in cluster.query_admin("topic", "describe", TOPIC),
               "the end of record_deletion_delay")


def fail_over(start_cluster, *mirror_arguments, deletion_delay="0s"):
    """Returns the original cluster, which is demoted, and the promoted standby."""
    original, standby = (start_cluster(1, record_deletion_delay=deletion_delay) for _ in range(2))
    original.create_topic(TOPIC, 1, 1, {"retention.ms": LONG_LIMIT, "retention.bytes": LONG_LIMIT})
    original.produce_lines(TOPIC, ["a", "b"])
    run_mirror(original, standby, *mirror_arguments)
    original.run_admin("topic", "demote", TOPIC)
    standby.run_admin("topic", "promote", TOPIC)
    standby.produce_lines(TOPIC, ["c"])
    return original, standby


@pytest.mark.parametrize("key", ["retention.ms", "retention.bytes"])
def test_failback_keeps_the_longer_limit(start_cluster, key):
    original, standby = fail_over(start_cluster, f"--config={key}={SHORT_LIMIT}")
    for arguments in ([], ["--skip-settings"], [f"--config={key}={LONG_LIMIT}"], []):
        notices = run_mirror(standby, original, *arguments).stderr
        assert read_limit(original, key) == LONG_LIMIT
    assert f"the lower {key} is not copied" in notices
    assert original.consume_lines(TOPIC) == ["a", "b", "c"]


def test_changes_are_copied_once_the_limits_were_equal(start_cluster):
    original, standby = fail_over(start_cluster, f"--config=retention.ms={SHORT_LIMIT}")
    run_mirror(standby, original, f"--config=retention.ms={SHORT_LIMIT}")
    assert read_limit(original) == SHORT_LIMIT
    wait_for_enforced_limits(original)
    run_mirror(standby, original)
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


@pytest.mark.parametrize("key", ["retention.ms", "retention.bytes"])
def test_undone_override_is_not_copied_again(start_cluster, key):
    override = f"--config={key}={SHORT_LIMIT}"
    original, standby = fail_over(start_cluster, override, deletion_delay="1h")
    run_mirror(standby, original, override)
    assert read_limit(original, key) == SHORT_LIMIT
    original.run_admin("topic", "alter", TOPIC, f"--config={key}={LONG_LIMIT}")
    notices = run_mirror(standby, original).stderr
    assert read_limit(original, key) == LONG_LIMIT
    assert f"the lower {key} is not copied" in notices


@pytest.mark.parametrize("key, other_key", [("retention.ms", "retention.bytes"),
                                            ("retention.bytes", "retention.ms")])
def test_higher_limit_protects_only_its_own_key(start_cluster, key, other_key):
    original, standby = fail_over(start_cluster, f"--config={other_key}={SHORT_LIMIT}")
    run_mirror(standby, original)
    standby.run_admin("topic", "alter", TOPIC, f"--config={key}={SHORT_LIMIT}")
    wait_for_enforced_limits(standby)
    run_mirror(standby, original)
    assert read_limit(original, key) == SHORT_LIMIT
    assert read_limit(original, other_key) == LONG_LIMIT


def switch_primary(source, target, *mirror_arguments):
    source.run_admin("topic", "demote", TOPIC)
    run_mirror(source, target, *mirror_arguments)
    target.run_admin("topic", "promote", TOPIC)


def test_promotion_under_previous_release_ends_the_copying_of_shorter_limits(start_cluster):
    original = start_cluster(1, "--binary", OLDEST_RELEASE)
    standby = start_cluster(1, record_deletion_delay="0s")
    original.create_topic(TOPIC, 1, 1, {"retention.ms": LONG_LIMIT})
    original.produce_lines(TOPIC, ["a"])
    switch_primary(original, standby)
    switch_primary(standby, original)
    switch_primary(original, standby, f"--config=retention.ms={SHORT_LIMIT}")
    wait_for_enforced_limits(standby)
    notices = run_mirror(standby, original).stderr
    assert read_limit(original) == LONG_LIMIT
    assert "the lower retention.ms is not copied" in notices


def test_promotion_during_a_rollback_ends_the_copying_of_shorter_limits(start_cluster):
    original, standby = fail_over(start_cluster)
    revert_to_format(original, 6)
    standby.run_admin("topic", "demote", TOPIC)
    run_mirror(standby, original)
    restart_with_binary(original, OLDEST_RELEASE)
    original.run_admin("topic", "promote", TOPIC)
    switch_primary(original, standby, f"--config=retention.ms={SHORT_LIMIT}")
    restart_with_binary(original, VRLOG)
    wait_for_enforced_limits(standby)
    run_mirror(standby, original)
    assert read_limit(original) == LONG_LIMIT
