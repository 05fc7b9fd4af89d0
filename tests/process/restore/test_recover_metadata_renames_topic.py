"""`cluster recover-metadata` renames no topic for a clash with one that it discards."""

import pytest

from harness.faults.security import set_password
from harness.scenarios.restored_groups import back_up_nodes
from harness.scenarios.restores import fork_metadata
from harness.symptoms import check_symptom

pytestmark = pytest.mark.bug(231)


def test_recreated_topic_keeps_its_name(start_fault_cluster):
    cluster = start_fault_cluster(4, 1, rack_count=3)
    cluster.run_admin("partition", "move", "events", 0, "--nodes", "1,2,3")
    backups = back_up_nodes(cluster, [1, 2, 3], "replace")
    set_password(cluster, "later")
    cluster.call_node(4, "cluster.sync_metadata")
    with fork_metadata(cluster, backups):
        cluster.run_admin("topic", "delete", "events", "--purge")
        cluster.create_topic("events")
    names = [topic["name"] for topic in cluster.query_admin("topic", "list")["topics"]]
    with check_symptom():
        assert names == ["events"]
