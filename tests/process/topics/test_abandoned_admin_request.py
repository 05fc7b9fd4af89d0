"""An admin command that has timed out on a paused node does not run when the node resumes."""

import pytest

from harness.commands import wait_until
from harness.faults.network import drop_packets, make_links
from harness.faults.node_faults import pause_nodes

pytestmark = pytest.mark.bug(102)


def test_abandoned_purge_spares_recreated_topic(start_fault_cluster):
    cluster = start_fault_cluster(4, 1)
    with pause_nodes(cluster, [4]):
        cluster.run_admin("topic", "delete", "events", "--purge", "--timeout=300ms", node_id=4,
                          expected_status=1)
        cluster.run_admin("topic", "delete", "events", "--purge", node_id=1)
        topic_id = cluster.query_admin("topic", "create", "events", node_id=1)["topic_id"]
    wait_until(lambda: 'event=admin_response operation="topic.delete"' in cluster.read_log(4),
               "the end of the abandoned request")
    assert cluster.call_node(1, "topic.describe", name="events").get("topic_id") == topic_id


def test_abandoned_decommission_spares_undrain_of_an_active_node(start_fault_cluster):
    cluster = start_fault_cluster(4, 1, has_private_network=True)
    with drop_packets(cluster, make_links([4], [1, 2, 3])):
        cluster.run_admin("node", "decommission", 3, "--timeout=300ms", node_id=4,
                          expected_status=1)
        cluster.run_admin("node", "undrain", 3, node_id=1)
    wait_until(lambda: 'event=admin_response operation="node.decommission"' in cluster.read_log(4),
               "the end of the abandoned request")
    nodes = cluster.wait_for_status(has_control_quorum=True)["nodes"]
    assert [node["state"] for node in nodes] == ["active"] * 4
