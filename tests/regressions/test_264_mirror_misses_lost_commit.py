"""A following mirror copies an unchanged commit again once the target has lost it."""

import pytest
from mirroring import TOPIC, Follower, commit_offsets, make_lines, read_commits

from harness.commands import wait_until


@pytest.mark.parametrize("arguments", [
    ("delete", "billing"), ("reset", "billing", "--topic", TOPIC, "--to", "earliest")],
    ids=["delete", "reset"])
def test_follower_restores_commit(start_cluster, arguments):
    source, target = start_cluster(1), start_cluster(1)
    source.create_topic(TOPIC, 1, 1)
    source.produce_lines(TOPIC, make_lines("value", 50))
    commit_offsets(source, "billing", {0: 20})
    # At this interval the mirror repeats all commits only after 500 s.
    with Follower(source, target, sync_interval="500ms"):
        wait_until(lambda: read_commits(target, "billing") == {0: 20}, "the copy of the commit")
        target.run_client("group", *arguments)
        wait_until(lambda: read_commits(target, "billing") == {0: 20}, "the second copy", 30)
