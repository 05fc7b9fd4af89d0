"""After it bootstraps again, Java 4 omits each partition whose leader epoch has decreased.

A group's leader then assigns only the others, and refreshes after metadata.max.age.ms.
"""

import pytest
from kafka.protocol.types import Array, Boolean, Int16, Int32, String

from harness.commands import wait_until
from harness.faults.node_client import define_request
from harness.scenarios.stalled_groups import create_assigned_topic, wait_for_append
from harness.symptoms import check_symptom

NO_LEADER_EPOCH = -1

# Version 7 is the first with leader epochs. The response has one topic with one partition.
MetadataRequest = define_request(
    3, 7, {"topics": Array(String()), "allow_auto_topic_creation": Boolean},
    {"throttle_time_ms": Int32,
     "brokers": Array(("node_id", Int32), ("host", String()), ("port", Int32), ("rack", String())),
     "cluster_id": String(), "controller_id": Int32,
     "topics": Array(("error_code", Int16), ("name", String()), ("is_internal", Boolean),
                     ("partitions", Array(("error_code", Int16), ("index", Int32),
                                          ("leader", Int32), ("leader_epoch", Int32))))})


def get_leader_epoch(client):
    """Returns NO_LEADER_EPOCH for an error of the topic."""
    [(error_code, _, _, partitions)] = client.call_api(MetadataRequest(["events"], False)).topics
    return NO_LEADER_EPOCH if error_code else partitions[0][3]


@pytest.mark.bug(4981)
@pytest.mark.known_bug(4981)
def test_booting_node_reports_no_lower_leader_epoch(start_fault_cluster, connect_client):
    cluster = start_fault_cluster(6, 1)
    cluster.run_admin("topic", "delete", "events")
    create_assigned_topic(cluster, "events", [[4, 5, 6]])
    wait_for_append(cluster, 4, "events")
    cluster.run_dev("kill", 4)
    client = connect_client(cluster, 1)
    wait_until(lambda: get_leader_epoch(client) > 0, "a leader epoch above 0")
    cluster.wait_until_idle([1, 2, 3])
    cluster.run_dev("kill", *cluster.node_ids)

    # Nodes 1 to 3 are the control group, to which no replica has reported yet.
    cluster.run_dev("start", 1, 2, 3)
    cluster.wait_until_idle([1, 2, 3])
    leader_epoch = get_leader_epoch(connect_client(cluster, 1))
    with check_symptom():
        assert leader_epoch == NO_LEADER_EPOCH or leader_epoch > 0
