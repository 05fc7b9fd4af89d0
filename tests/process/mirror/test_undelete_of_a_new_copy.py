"""A topic that a mirror has created after a purge of its name is undeleted like any other."""

import pytest

from harness.commands import wait_until
from harness.mirroring import TOPIC, run_mirror
from harness.mock_kafka import MockLog
from harness.scenarios.recreated_topics import fetch_epoch_end


def get_leader_epoch(cluster):
    return cluster.list_partitions(TOPIC)[0]["leader_epoch"] or 0


def delete_and_undelete(cluster):
    """Returns the leader epoch of the restored topic."""
    min_epoch = get_leader_epoch(cluster) + 100
    cluster.run_admin("topic", "delete", TOPIC)
    cluster.run_admin("topic", "undelete", TOPIC)
    wait_until(lambda: get_leader_epoch(cluster) >= min_epoch, f"{min_epoch=}")
    return get_leader_epoch(cluster)


@pytest.mark.bug(2237)
def test_second_undelete_truncates_nothing(kafka, target, connect_client):
    kafka.topics[TOPIC] = [log := MockLog()]
    log.append_values([b"value"] * 3)
    target.create_topic(TOPIC, 1, 1)
    target.run_admin("topic", "delete", TOPIC, "--purge")
    wait_until(lambda: not target.query_admin("topic", "list", "--deleted")["topics"], "the purge")
    run_mirror(kafka, target)
    target.run_admin("topic", "promote", TOPIC)
    empty_epoch = delete_and_undelete(target)
    delete_and_undelete(target)
    assert fetch_epoch_end(connect_client(target, 1), empty_epoch) == 3
