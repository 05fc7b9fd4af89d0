"""Finalize and revert complete although the definitions of all topics exceed one entry."""
import pytest

pytestmark = pytest.mark.bug(427)


def test_format_changes_take_several_entries(start_fault_cluster):
    cluster = start_fault_cluster(3, 1, wal_size="256KiB")
    # The topics that follow a purge have a min_leader_epoch, which format 3 lacks.
    cluster.run_admin("topic", "delete", "events", "--purge", "--force")
    for index in range(200):
        result = cluster.call_node(1, "topic.create", name=f"{index:0200}", replicas=1)
        assert "error" not in result, result
    cluster.wait_until_recovered()

    reverts = [("revert", version) for version in (6, 5, 4, 3)]
    for command, version in [*reverts, ("finalize", 7)]:
        cluster.run_admin("upgrade", command, "--format-version", version, "--timeout=30s")
        topics = cluster.query_admin("upgrade", "status")["topics"]
        assert {topic["format_version"] for topic in topics} == {version}
    cluster.wait_until_recovered()
