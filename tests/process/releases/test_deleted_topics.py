"""A deleted topic stays restorable across a revert and a rollback."""

import pytest

from harness.commands import VRLOG
from harness.releases.release_binaries import PREVIOUS_FORMAT, PREVIOUS_RELEASE


@pytest.mark.parametrize("format_version", [3, PREVIOUS_FORMAT])
def test_deleted_topic_survives_a_rollback(start_release, format_version):
    cluster = start_release(PREVIOUS_RELEASE, format_version=format_version)
    for name in ("kept", "purged"):
        cluster.create_topic(name)
        cluster.produce_lines(name, ["old"])
    cluster.roll_nodes(VRLOG)
    for name in ("kept", "purged"):
        cluster.run_admin("topic", "delete", name)
    deleted_names = {topic["name"]: topic["deleted_name"]
                     for topic in cluster.query_admin("topic", "list", "--deleted")["topics"]}

    cluster.roll_nodes(PREVIOUS_RELEASE)
    cluster.run_admin("topic", "delete", deleted_names["purged"], "--purge")
    assert "purged" not in cluster.run_admin("topic", "list", "--deleted").stdout
    cluster.create_topic("kept")
    assert cluster.consume_lines("kept") == []

    cluster.roll_nodes(VRLOG)
    # The purged topic could have had that name.
    is_refused = format_version < 7
    cluster.run_admin("topic", "undelete", "kept", "--as=restored", expected_status=int(is_refused))
    if is_refused:
        cluster.run_admin("topic", "undelete", "kept", "--as=restored", "--force")
    assert cluster.consume_lines("restored") == ["old"]
    cluster.finish_and_verify()


def test_recreated_topic_keeps_its_leader_epoch_through_a_rollback(start_release):
    cluster = start_release(PREVIOUS_RELEASE, format_version=4)
    cluster.roll_nodes(VRLOG)
    cluster.create_topic("recreated")
    cluster.run_admin("topic", "delete", "recreated", "--purge")
    cluster.create_topic("recreated", 3)
    cluster.produce_lines("recreated", ["first"], "--partition=0")
    raised_epoch = cluster.list_partitions("recreated")[0]["leader_epoch"]

    cluster.run_admin("upgrade", "revert", "--format-version=3")
    cluster.roll_nodes(PREVIOUS_RELEASE)
    assert cluster.list_partitions("recreated")[0]["leader_epoch"] > max(raised_epoch, 100)
    cluster.produce_lines("recreated", ["second"], "--partition=0")
    assert cluster.consume_lines("recreated") == ["first", "second"]
    cluster.finish_and_verify()
