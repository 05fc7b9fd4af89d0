"""A control group that is restored from a backup."""

from harness.commands import wait_until
from harness.scenarios.restores import confirm_until_recovered


def resume_cluster(cluster, node_ids):
    def confirm_and_check_quorum():
        for node_id in node_ids:
            cluster.call_node(node_id, "node.confirm_restore")
        return cluster.has_primary(cluster.node_ids, "__control")

    def recover_metadata():
        cluster.call_node(2, "cluster.recover_metadata")
        return all(cluster.call_node(node_id, "node.status")["is_registered"]
                   for node_id in cluster.node_ids)

    wait_until(confirm_and_check_quorum, "a control quorum", 30)
    wait_until(recover_metadata, "the registrations", 30)
    confirm_until_recovered(cluster)
    cluster.produce_lines("later", ["new"])
    assert cluster.consume_lines("later") == ["kept", "new"]


def create_later_topic(cluster):
    """Its only replica is on node 2, which no test restores."""
    assert "error" not in cluster.call_node(2, "topic.create", name="later", replicas=1,
                                            assignments=[[2]])
    cluster.produce_lines("later", ["kept"])
