"""Two groups that two histories added as one partition are not taken for one that has moved."""

import pytest

from harness.commands import wait_until
from harness.scenarios.restored_groups import back_up_nodes
from harness.scenarios.restores import add_partition, fork_metadata

pytestmark = pytest.mark.bug(114)


def check_lost_group_is_displaced(cluster):
    wait_until(lambda: any(replica["is_forked"] for replica in cluster.list_replicas(4, "events")),
               "the stop of node 4", 20)
    cluster.run_admin("partition", "salvage", "events", 1, "--from-node", 4, "--to", "saved",
                      "--bootstrap", cluster.bootstrap)
    assert cluster.consume_lines("saved") == ["lost"]
    cluster.run_admin("node", "resolve-forks", node_id=4)
    cluster.wait_until_recovered()
    cluster.produce_lines("events", ["later"], "--partition", 1)
    assert cluster.consume_lines("events") == ["restored", "later"]


def test_restored_history_moves_its_group(start_fault_cluster):
    cluster = start_fault_cluster(4, 1, 1, rack_count=3)
    cluster.run_admin("partition", "move", "events", 0, "--nodes", 1)
    backups = back_up_nodes(cluster, [1, 2, 3], "replace")
    add_partition(cluster, [4], "lost")
    with fork_metadata(cluster, backups, has_forked_replicas=True):
        add_partition(cluster, [1], "restored")
        cluster.run_admin("partition", "move", "events", 1, "--nodes", 2)
    check_lost_group_is_displaced(cluster)


def test_groups_have_a_common_founder(start_fault_cluster):
    cluster = start_fault_cluster(4, 1, rack_count=3)
    cluster.run_admin("partition", "move", "events", 0, "--nodes", "1,2,3")
    backups = back_up_nodes(cluster, [1, 2, 3], "replace")
    add_partition(cluster, [4, 2, 3], "lost")
    with fork_metadata(cluster, backups, has_forked_replicas=True):
        add_partition(cluster, [2, 3, 4], "restored")
    check_lost_group_is_displaced(cluster)
