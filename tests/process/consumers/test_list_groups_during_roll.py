"""Beside nodes of release 1.5.0, ListGroups on all brokers gives each group once."""

import pytest
from kafka.protocol.admin import ListGroupsRequest

from harness.commands import VRLOG, wait_until
from harness.mirroring import TOPIC, commit_offsets
from harness.releases.release_binaries import OLDEST_RELEASE

pytestmark = pytest.mark.bug(258)

GROUPS = [f"group-{index}" for index in range(12)]


@pytest.mark.parametrize("new_node_ids", [[2], [1, 3]], ids=["drained_is_new", "drained_is_old"])
def test_groups_of_drained_node_are_listed_once(start_cluster, connect_client, new_node_ids):
    def list_groups():
        responses = [client.call_api(ListGroupsRequest[0]()) for client in clients]
        if any(response.error_code for response in responses):
            return None
        return sorted(group for response in responses for group, _ in response.groups)

    cluster = start_cluster(3, "--binary", OLDEST_RELEASE)
    cluster.create_topic(TOPIC)
    for group in GROUPS:
        commit_offsets(cluster, group, {0: 0})
    cluster.run_dev("roll", "--binary", VRLOG, *new_node_ids)
    cluster.run_admin("node", "drain", 2)
    wait_until(lambda: all(partition["leader"] != 2
                           for partition in cluster.list_partitions("__consumer_offsets")),
               "the handovers")
    clients = [connect_client(cluster, node_id) for node_id in cluster.node_ids]
    # The nodes learn of the handovers at different times.
    wait_until(lambda: list_groups() == sorted(GROUPS), "each group once", 20)
