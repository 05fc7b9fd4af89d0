"""A topic that is created as soon as a restored cluster is confirmed gets a primary."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.commands import wait_until
from harness.scenarios.restored_groups import back_up_nodes
from harness.scenarios.restores import confirm_restores, restore_nodes
from harness.symptoms import check_symptom

pytestmark = pytest.mark.bug(436)


def test_topics_created_during_confirmation_get_primaries(start_fault_cluster):
    def create_topic(node_id):
        def try_creation():
            response = cluster.call_node(node_id, "topic.create", name=f"new-{node_id}")
            return "error" not in response or response["error"]["code"] == "already_exists"

        wait_until(try_creation, "the topic")
        return f"new-{node_id}"

    cluster = start_fault_cluster(partition_count=1)
    node_ids = cluster.node_ids
    restore_nodes(cluster, node_ids, back_up_nodes(cluster, node_ids, "replace"))
    with ThreadPoolExecutor() as executor:
        creations = executor.map(create_topic, node_ids)
        confirm_restores(cluster, node_ids)
        topics = list(creations)
    with check_symptom():
        wait_until(lambda: all(cluster.has_primary(node_ids, topic) for topic in topics),
                   "primaries of the new topics")
