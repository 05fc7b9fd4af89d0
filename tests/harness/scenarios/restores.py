"""The steps of docs/internals/control-plane.md after a restore from file backups."""

import contextlib

from harness.commands import wait_until
from harness.reboot import clear_machine_memory
from harness.scenarios.restored_groups import wait_for_status_text


def restore_nodes(cluster, node_ids, backups):
    """Starts node_ids on the results of back_up_nodes."""
    cluster.run_dev("kill", *node_ids)
    clear_machine_memory(cluster, node_ids)
    for backup in backups:
        backup.restore_data()
    cluster.start_nodes(node_ids)


def confirm_restores(cluster, node_ids):
    for node_id in node_ids:
        cluster.run_admin("node", "confirm-restore", node_id=node_id)


def confirm_until_recovered(cluster, running_ids=None):
    """Confirms on each node that asks for it. Returns the topics that the command listed."""
    topics = set()

    def confirm_waiting_nodes():
        for node_id in running_ids or cluster.node_ids:
            if "confirm-restore" in str(cluster.call_node(node_id, "node.status")):
                result = cluster.call_node(node_id, "node.confirm_restore")
                topics.update(replica["topic"] for replica in result.get("replicas", []))
        if running_ids:
            return cluster.call_node(1, "cluster.status").get("is_healthy")
        return cluster.is_recovered()

    wait_until(confirm_waiting_nodes, "recovery")
    return topics


def wait_for_cluster_status(cluster, **expected):
    """Asks node 1, and accepts errors meanwhile."""
    wait_until(lambda: expected.items() <= cluster.call_node(1, "cluster.status").items(),
               f"cluster status {expected}")


@contextlib.contextmanager
def fork_metadata(cluster, backups, has_forked_replicas=False):
    """Restores the control nodes 1 to 3, and runs the block while node 4 is down.

    Node 4 then returns with the lost metadata, which `cluster recover-metadata` merges.
    """
    cluster.run_dev("stop", 4)
    restore_nodes(cluster, [1, 2, 3], backups)
    confirm_restores(cluster, [1, 2, 3])
    wait_for_cluster_status(cluster, has_control_quorum=True, live_node_count=3)
    yield
    cluster.start_node(4)
    wait_for_status_text(cluster, "cluster recover-metadata")
    cluster.run_admin("cluster", "recover-metadata", node_id=4)
    if has_forked_replicas:
        wait_for_status_text(cluster, "it has stopped at a fork")
    else:
        cluster.wait_until_recovered()


def add_partition(cluster, node_ids, value):
    """Adds events/1 on node_ids, and appends value. Nodes 1 to 3 must run."""
    def get_metadata_version(node_id):
        return cluster.call_node(node_id, "node.status")["metadata_version"]

    assert "error" not in cluster.call_node(node_ids[0], "topic.alter", name="events",
                                            partitions=2, assignments=[node_ids])
    # As in Kafka, a Metadata response can briefly lack a new partition.
    version = get_metadata_version(node_ids[0])
    wait_until(lambda: min(map(get_metadata_version, (1, 2, 3))) >= version, "the partition")
    cluster.produce_lines("events", [value], "--partition", 1)
