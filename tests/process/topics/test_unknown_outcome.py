"""A change that may still commit is not answered with "nothing changed"."""

import pytest

from harness.faults.node_faults import pause_nodes

pytestmark = pytest.mark.bug(101)


def test_change_that_awaits_a_quorum_has_an_unknown_outcome(start_fault_cluster):
    cluster = start_fault_cluster(partition_count=1)
    primary_id = cluster.wait_for_status(is_healthy=True)["control_primary"]
    with pause_nodes(cluster, sorted({1, 2, 3} - {primary_id})):
        response = cluster.call_node(primary_id, "topic.alter", name="events",
                                     config={"segment.ms": "5000"})
    cluster.wait_until_recovered()
    config = cluster.call_node(primary_id, "topic.describe", name="events")["config"]
    assert response["error"]["code"] == "timeout" or "segment.ms" not in config
