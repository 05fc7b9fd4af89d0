"""The steps of docs/internals/control-plane.md, on a cluster that changed after its backup."""

import pytest

from harness.commands import wait_until
from harness.faults.node_client import NodeClient
from harness.scenarios.restored_groups import back_up_nodes
from harness.scenarios.restores import restore_nodes

PLACEMENTS = {"stable": "1,2,3", "moved": "1,2,3", "replaced": "4,5,6", "deleted": "2,3,4"}


def move_partition(cluster, topic, node_ids):
    cluster.run_admin("partition", "move", topic, 0, "--nodes", node_ids)


def write_phase(cluster, topics, phase, histories):
    """Appends to each topic, and commits its end offset."""
    with NodeClient(cluster, 1) as client:
        for topic in topics:
            lines = [f"{topic} {phase} {index}" for index in range(200)]
            cluster.produce_lines(topic, lines)
            histories.setdefault(topic, []).extend(lines)
            client.commit_offsets("group", {0: len(histories[topic])}, topic=topic)
    cluster.verify_replicas()


def follow_status(cluster):
    """Runs each command that `cluster status` asks for. Returns whether the cluster is healthy."""
    status = str(cluster.call_node(1, "cluster.status"))
    for node_id in cluster.node_ids:
        if "cluster recover-metadata" in status:
            cluster.call_node(node_id, "cluster.recover_metadata")
        elif "confirm-restore" in status and f"node {node_id}: " in status:
            cluster.call_node(node_id, "node.confirm_restore")
    return cluster.is_recovered()


@pytest.mark.parametrize("stop_command", ["kill", "stop"])
@pytest.mark.parametrize("restored_ids, current_topics", [
    pytest.param([1, 2, 3, 4, 5, 6], [], id="all"),
    pytest.param([1, 2, 3], ["moved", "replaced", "later", "deleted", "__consumer_offsets"],
                 id="control"),
    pytest.param([4, 5, 6], ["stable", "deleted"], id="data"),
    pytest.param([1, 2, 3, 4, 5], ["moved", "replaced", "later", "__consumer_offsets"],
                 id="all_but_one")])
def test_every_group_resumes_from_its_latest_copy(start_fault_cluster, restored_ids,
                                                  current_topics, stop_command):
    cluster = start_fault_cluster(6, 1, rack_count=3, consumer_group_partition_count=1)
    for topic, node_ids in PLACEMENTS.items():
        cluster.create_topic(topic)
        move_partition(cluster, topic, node_ids)
    histories: dict[str, list[str]] = {}
    write_phase(cluster, PLACEMENTS, "early", histories)
    move_partition(cluster, "__consumer_offsets", "4,5,6")
    backup_histories = {topic: list(lines) for topic, lines in histories.items()}
    cluster.run_dev(stop_command, *restored_ids)
    backups = back_up_nodes(cluster, restored_ids, "replace")

    cluster.create_topic("later")
    for topic, node_ids in [("moved", "4,5,6"), ("later", "4,5,6"), ("replaced", "1,5,6"),
                            ("replaced", "4,5,6")]:
        move_partition(cluster, topic, node_ids)
    write_phase(cluster, [*PLACEMENTS, "later"], "late", histories)
    cluster.run_admin("topic", "delete", "deleted")
    wait_until(lambda: not any(cluster.list_replicas(node_id, topic) for node_id in (1, 2, 3)
                               for topic in ("moved", "later", "replaced")), "the removals")

    restore_nodes(cluster, restored_ids, backups)
    for node_id in restored_ids:
        cluster.run_admin("node", "confirm-restore", node_id=node_id)
    wait_until(lambda: follow_status(cluster), "recovery")
    if current_topics:
        cluster.run_admin("topic", "undelete", "deleted")
    else:
        del histories["later"]
    if 1 not in restored_ids:
        # Its backups are on nodes 1 to 3.
        backup_histories["moved"] = []

    with NodeClient(cluster, 1) as client:
        for topic, history in histories.items():
            expected_lines = history if topic in current_topics else backup_histories.get(topic, [])
            cluster.produce_lines(topic, ["new"])
            assert cluster.consume_lines(topic) == [*expected_lines, "new"], topic
            backup_offset = -1 if topic == "later" else 200
            expected = len(history) if "__consumer_offsets" in current_topics else backup_offset
            assert client.fetch_committed_offset("group", topic) == (0, expected), topic
    cluster.verify_replicas()
