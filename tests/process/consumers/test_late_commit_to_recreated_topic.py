"""A position in a deleted topic is not committed for the next topic of its name."""

import pytest

from harness.commands import VRLOG
from harness.mirroring import run_mirror
from harness.releases.release_binaries import OLDEST_RELEASE
from harness.scenarios.appends import append_values
from harness.scenarios.formats import restart_with_binary, revert_to_format
from harness.scenarios.leader_epochs import FENCED_LEADER_EPOCH
from harness.scenarios.recreated_topics import fetch_first_epoch
from harness.scenarios.restored_topics import CommitRequest, commit_position
from harness.symptoms import check_symptom

pytestmark = pytest.mark.bug(165)

DELETE = ("topic", "delete", "events")
PURGE = (*DELETE, "--purge")


@pytest.fixture(name="cluster")
def start_with_records(start_fault_cluster):
    cluster = start_fault_cluster(1, 1, 1)
    append_values(cluster, 1, [b"deleted"] * 20)
    return cluster


def recreate_topic(cluster):
    cluster.create_topic("events", 1, 1)
    append_values(cluster, 1, [b"new"] * 50)


def send_late_commit(client, deleted_epoch):
    """Returns its error code. The commit before it shows that the coordinator is ready."""
    commit_position(client, "events", 1, fetch_first_epoch(client))
    late_commit = CommitRequest("billing", -1, "", [("events", [(0, 20, deleted_epoch, "")])])
    return client.call_api(late_commit).topics[0][1][0][-1]


@pytest.mark.parametrize("commands", [
    [DELETE], [PURGE], [(*PURGE, "--force")],
    [DELETE, ("topic", "undelete", "events", "--as", "old")]],
    ids=["delete", "purge", "forced-purge", "rename"])
def test_late_commit_is_refused(cluster, connect_client, commands):
    client = connect_client(cluster, 1)
    deleted_epoch = fetch_first_epoch(client)
    for command in commands:
        cluster.run_admin(*command)
    recreate_topic(cluster)
    assert send_late_commit(client, deleted_epoch) == FENCED_LEADER_EPOCH


def test_purged_name_survives_a_rollback(cluster, connect_client):
    deleted_epoch = fetch_first_epoch(connect_client(cluster, 1))
    cluster.run_admin(*PURGE)
    revert_to_format(cluster, 6)
    restart_with_binary(cluster, OLDEST_RELEASE)
    cluster.create_topic("other", 1, 1)
    restart_with_binary(cluster, VRLOG)
    cluster.run_admin("upgrade", "finalize")
    recreate_topic(cluster)
    assert send_late_commit(connect_client(cluster, 1), deleted_epoch) == FENCED_LEADER_EPOCH


def test_unused_name_accepts_the_epoch_of_another_cluster(cluster, connect_client):
    cluster.run_admin(*PURGE)
    cluster.create_topic("other", 1, 1)
    commit_position(connect_client(cluster, 1), "other", 0, 1)


def test_copy_under_a_purged_name_accepts_the_epoch_of_its_source(
        cluster, start_fault_cluster, connect_client):
    source = start_fault_cluster(1, 1, 1)
    append_values(source, 1, [b"copied"] * 20)
    cluster.run_admin(*PURGE)
    run_mirror(source, cluster)
    commit_position(connect_client(cluster, 1), "events", 20, 1)


def test_copy_beside_a_renamed_topic_refuses_a_late_commit(
        cluster, start_fault_cluster, connect_client):
    client = connect_client(cluster, 1)
    deleted_epoch = fetch_first_epoch(client)
    source = start_fault_cluster(1, 1, 1)
    append_values(source, 1, [b"copied"] * 50)
    cluster.run_admin(*DELETE)
    cluster.run_admin("topic", "undelete", "events", "--as", "old")
    run_mirror(source, cluster)
    assert send_late_commit(client, deleted_epoch) == FENCED_LEADER_EPOCH


@pytest.mark.known_bug(165)
def test_late_commit_without_epoch_is_refused(cluster, connect_client):
    cluster.run_admin(*DELETE)
    recreate_topic(cluster)
    error = send_late_commit(connect_client(cluster, 1), -1)
    with check_symptom():
        assert error != 0
