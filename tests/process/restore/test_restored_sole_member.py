"""A disk that was copied while its replica was the only member must not fork the group."""

import re
import shutil
import time

import pytest

from harness.commands import wait_until


def create_topic_and_backup(cluster):
    """Returns the ID of the node that has the topic's only replica."""
    cluster.create_topic("events", replica_count=1)
    cluster.produce_lines("events", ["before backup"])
    (node_id,) = cluster.list_members("events")[0]
    node_directory = cluster.get_node_directory(node_id)
    cluster.run_dev("stop", node_id)
    shutil.copytree(node_directory / "data", node_directory / "backup")
    cluster.run_dev("start", node_id)
    cluster.wait_for_moves()
    return node_id


def restore_backup(cluster, node_id):
    """Starts the stopped node on its backup. Returns a function that reads the new log lines."""
    node_directory = cluster.get_node_directory(node_id)
    shutil.rmtree(node_directory / "data")
    (node_directory / "backup").rename(node_directory / "data")
    log_size = len(cluster.read_log(node_id))
    cluster.run_dev("start", node_id)
    return lambda: cluster.read_log(node_id)[log_size:]


def check_records(cluster, expected_lines):
    cluster.wait_for_moves()
    cluster.produce_lines("events", ["after restore"])
    assert cluster.consume_lines("events") == [*expected_lines, "after restore"]
    cluster.run_admin("cluster", "verify")


@pytest.mark.parametrize("change", ["grow", "move"])
def test_does_not_resume_an_epoch_that_has_ended(cluster, change):
    node_id = create_topic_and_backup(cluster)
    other_nodes = sorted(set(cluster.node_ids) - {node_id})
    if change == "grow":
        cluster.run_admin("topic", "alter", "events", "--replicas", 3)
    else:
        cluster.run_admin("partition", "move", "events", 0, "--nodes", other_nodes[0])
    cluster.wait_for_moves()
    cluster.produce_lines("events", ["after backup"])

    cluster.run_dev("kill", *cluster.node_ids)
    read_new_log = restore_backup(cluster, node_id)
    wait_until(lambda: "is_restored=true" in read_new_log(), "detection of the restore")
    time.sleep(3)
    assert "event=view_started" not in read_new_log()

    cluster.run_dev("start", *other_nodes)
    check_records(cluster, ["before backup", "after backup"])


@pytest.mark.parametrize("node_count", [1, 3])
def test_resumes_an_epoch_that_is_current(start_cluster, node_count):
    cluster = start_cluster(node_count)
    node_id = create_topic_and_backup(cluster)
    cluster.run_dev("kill", node_id)
    read_new_log = restore_backup(cluster, node_id)
    # `vrlog dev` confirms the restore of a one-node cluster.
    if node_count > 1:
        wait_until(lambda: "event=control_session_started" in read_new_log(), "the registration")
        assert "event=epoch_confirmed" not in read_new_log()
        cluster.run_admin("node", "confirm-restore", node_id=node_id)
    wait_until(lambda: "event=epoch_confirmed" in read_new_log(), "confirmation of the epoch")
    check_records(cluster, ["before backup"])


def test_sole_control_member_resumes_once_an_operator_confirms(cluster):
    cluster.create_topic("events")
    cluster.produce_lines("events", ["before backup"])
    cluster.run_admin("cluster", "set-control-nodes", "--control-nodes=1", "--force")
    cluster.run_dev("stop", 1)
    node_directory = cluster.get_node_directory(1)
    shutil.copytree(node_directory / "data", node_directory / "backup")
    restore_backup(cluster, 1)
    wait_until(lambda: "confirm-restore" in str(cluster.query_admin("node", "status", node_id=1)),
               "the wait reason")
    assert cluster.query_admin("node", "confirm-restore", node_id=1)["replica_count"] == 1
    check_records(cluster, ["before backup"])


def test_sole_control_member_does_not_fork_the_grown_cluster(start_cluster):
    cluster = start_cluster(1)
    node_id = create_topic_and_backup(cluster)
    cluster.run_dev("up", "--nodes", 3)
    cluster.run_admin("cluster", "set-control-nodes", "--control-nodes=1,2,3")
    cluster.run_admin("topic", "alter", "events", "--replicas", 3)
    cluster.wait_for_moves()
    cluster.produce_lines("events", ["after backup"])

    cluster.run_dev("kill", 1, 2, 3)
    read_new_log = restore_backup(cluster, node_id)
    time.sleep(7)
    assert "event=view_started" not in read_new_log()

    cluster.run_dev("start", 2, 3)
    wait_until(lambda: "event=view_started" in read_new_log(), "a view of a later epoch")
    check_records(cluster, ["before backup", "after backup"])
    assert not re.search(r"event=view_started \S+ view=0\.", read_new_log())
