"""A following mirror copies an unchanged commit again once the target has lost it."""

import signal
import threading

import pytest

from harness.commands import wait_until
from harness.mirroring import (TOPIC, Follower, commit_offsets, make_lines, read_commits,
                               wait_for_copy)

pytestmark = pytest.mark.bug(264)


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


def test_follower_fills_recreated_target_of_idle_source(start_cluster):
    source, target = start_cluster(1), start_cluster(1)
    source.create_topic(TOPIC, 1, 1)
    source.produce_lines(TOPIC, make_lines("value", 50))
    commit_offsets(source, "billing", {0: 20})
    with Follower(source, target, sync_interval="2s") as follower:
        follower.wait_for_report(lambda report: report["lag"] == 0)
        # No comparison sees the target without the topic.
        follower.send_signal(signal.SIGSTOP)
        target.run_admin("topic", "delete", TOPIC)
        target.create_topic(TOPIC, 1, 1)
        follower.send_signal(signal.SIGCONT)
        wait_for_copy(source, target)
        wait_until(lambda: read_commits(target, "billing") == {0: 20}, "the second copy")


def test_reset_after_promotion_is_kept(start_cluster, connect_client):
    source, target = start_cluster(1), start_cluster(1)
    source.create_topic(TOPIC, 1, 1)
    source.produce_lines(TOPIC, make_lines("value", 50))
    client = connect_client(source, 1)
    # The mirror visits the groups in the order of their names.
    for group in ("billing", "tracking"):
        client.commit_offsets(group, {0: 20})
    for index in range(300):
        client.send_commit(f"idle-{index}", {0: 20})
        # These groups only lengthen a pass, so one of a coordinator that still starts may fail.
        client.read_commit_error()
    with Follower(source, target, sync_interval="2s") as follower:
        threading.Thread(target=follower.stdout.read, daemon=True).start()
        wait_until(lambda: read_commits(target, "tracking") == {0: 20}, "the first copy", 120)
        target_client = connect_client(target, 1)
        client.commit_offsets("billing", {0: 21})
        wait_until(lambda: target_client.fetch_committed_offset("billing") == (0, 21),
                   "the start of a pass over the groups")
        follower.send_signal(signal.SIGSTOP)
        target.run_admin("topic", "promote", TOPIC, "--force")
        target.run_client("group", "reset", "tracking", "--topic", TOPIC, "--to", "earliest")
        follower.send_signal(signal.SIGCONT)
        assert follower.wait(60) == 0
    assert read_commits(target, "tracking") == {0: 0}
