"""A position in a deleted topic is not committed for the next topic of its name."""

import pytest

from harness.symptoms import check_symptom
from regressions.appends import append_values
from regressions.test_255_undelete_under_a_used_name import (FENCED_LEADER_EPOCH, CommitRequest,
                                                             commit_position, fetch_first_epoch)


@pytest.mark.parametrize("options", [
    [], pytest.param(["--purge"], marks=pytest.mark.known_bug(165, is_race=True))])
def test_late_commit_is_refused(start_fault_cluster, connect_client, options):
    cluster = start_fault_cluster(1, 1, 1)
    client = connect_client(cluster, 1)
    append_values(cluster, 1, [b"deleted"] * 20)
    deleted_epoch = fetch_first_epoch(client)
    cluster.run_admin("topic", "delete", "events", *options)
    cluster.create_topic("events", 1, 1)
    append_values(cluster, 1, [b"new"] * 50)
    commit_position(client, "events", 1, fetch_first_epoch(client))
    late_commit = CommitRequest("billing", -1, "", [("events", [(0, 20, deleted_epoch, "")])])
    error = client.call_api(late_commit).topics[0][1][0][-1]
    with check_symptom():
        assert error == FENCED_LEADER_EPOCH
