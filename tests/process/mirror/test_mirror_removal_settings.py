"""A target removes a record only by a setting that its authority had after the record's append."""

import pytest

from harness.mirroring import TOPIC, Follower, run_mirror, write_keys


def get_settings(cluster):
    return cluster.query_admin("topic", "describe", TOPIC)["effective_config"]


def alter_topic(cluster, settings):
    cluster.run_admin("topic", "alter", TOPIC, "--force",
                      *(f"--config={key}={value}" for key, value in settings.items()))


@pytest.mark.bug(1211)
@pytest.mark.parametrize("initial_settings, key, value", [
    ({"cleanup.policy": "compact"}, "cleanup.policy", "delete"),
    ({"cleanup.policy": "compact"}, "min.compaction.lag.ms", "60000"),
    ({"cleanup.policy": "compact"}, "delete.retention.ms", "900000000"),
    ({"retention.bytes": "1MiB"}, "retention.bytes", "900000000"),
    ({"retention.ms": "600000"}, "retention.ms", "900000000")])
def test_setting_reaches_the_target_before_later_records(source, target, initial_settings, key,
                                                         value):
    source.create_topic(TOPIC, 1, 1, initial_settings)
    with Follower(source, target, sync_interval="1h") as follower:
        follower.wait_for_report(lambda report: report["lag"] == 0)
        alter_topic(source, {key: value})
        write_keys(source, "key:1")
        follower.wait_for_report(lambda report: report["copied_record_count"] == 1)
        assert get_settings(target)[key] == value


@pytest.mark.bug(1213)
@pytest.mark.parametrize("original_settings, standby_settings, options, expected_settings", [
    ({}, {"cleanup.policy": "compact"}, [], {"cleanup.policy": "delete"}),
    ({}, {"cleanup.policy": "compact"}, ["--config=cleanup.policy=compact"],
     {"cleanup.policy": "compact"}),
    ({"cleanup.policy": "compact"}, {}, [], {"cleanup.policy": "delete", "retention.ms": "-1"}),
    ({"cleanup.policy": "compact"}, {}, ["--config=retention.ms=30d"],
     {"cleanup.policy": "compact"}),
    ({"cleanup.policy": "compact"}, {"cleanup.policy": "compact,delete", "retention.bytes": "1GiB"},
     [], {"retention.ms": "-1", "retention.bytes": "-1"}),
    ({"cleanup.policy": "compact", "min.compaction.lag.ms": "60000"},
     {"cleanup.policy": "compact", "delete.retention.ms": "1"}, [],
     {"min.compaction.lag.ms": "60000", "delete.retention.ms": "86400000"})])
def test_failback_makes_the_original_remove_no_more_records(source, target, original_settings,
                                                            standby_settings, options,
                                                            expected_settings):
    original, standby = source, target
    original.create_topic(TOPIC, 1, 1, original_settings)
    write_keys(original, "key:1")
    run_mirror(original, standby, "--skip-settings")
    if standby_settings:
        alter_topic(standby, standby_settings)
    original.run_admin("topic", "demote", TOPIC)
    standby.run_admin("topic", "promote", TOPIC)
    write_keys(standby, "other:1")
    for _ in range(2):
        run_mirror(standby, original, *options)
        assert expected_settings.items() <= get_settings(original).items()
