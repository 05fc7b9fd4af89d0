"""`cluster recover-metadata` purges no topic that either history would keep."""

import pytest

from harness.scenarios.restored_groups import back_up_nodes
from harness.scenarios.restores import fork_metadata

pytestmark = pytest.mark.bug(130)


def start_with_sole_member(start_fault_cluster, node_id):
    cluster = start_fault_cluster(4, 1, 1, rack_count=3)
    cluster.run_admin("partition", "move", "events", 0, "--nodes", node_id)
    cluster.produce_lines("events", ["early"])
    return cluster


def test_topic_undeleted_after_the_backup_stays(start_fault_cluster):
    cluster = start_with_sole_member(start_fault_cluster, 4)
    cluster.run_admin("topic", "delete", "events")
    backups = back_up_nodes(cluster, [1, 2, 3], "replace")
    cluster.run_admin("topic", "undelete", "events", node_id=4)
    cluster.produce_lines("events", ["late"])
    with fork_metadata(cluster, backups):
        pass
    assert cluster.query_admin("topic", "list", "--deleted")["topics"] == []
    assert cluster.consume_lines("events") == ["early", "late"]


def test_topic_purged_after_the_backup_keeps_its_later_records(start_fault_cluster):
    cluster = start_with_sole_member(start_fault_cluster, 1)
    backups = back_up_nodes(cluster, [1, 2, 3], "replace")
    cluster.run_admin("topic", "delete", "events", "--purge", "--force", node_id=4)
    with fork_metadata(cluster, backups):
        cluster.produce_lines("events", ["late"])
    cluster.run_admin("topic", "undelete", "events")
    assert cluster.consume_lines("events") == ["early", "late"]


def test_topic_purged_by_the_restored_group_can_be_undeleted(start_fault_cluster):
    cluster = start_with_sole_member(start_fault_cluster, 4)
    backups = back_up_nodes(cluster, [1, 2, 3], "replace")
    cluster.run_admin("topic", "alter", "events", "--config=retention.ms=90d", node_id=4)
    with fork_metadata(cluster, backups):
        cluster.run_admin("topic", "delete", "events", "--purge", "--force")
    cluster.run_admin("topic", "undelete", "events")
    assert cluster.consume_lines("events") == ["early"]
