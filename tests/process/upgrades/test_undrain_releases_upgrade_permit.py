"""`node undrain` leaves the permit of a running upgrade in place."""

import pytest

from harness.commands import wait_until
from harness.faults.cluster import call_operation

pytestmark = pytest.mark.bug(466)


def request_permit(cluster, node_id):
    build_id = cluster.query_admin("cluster", "status")["builds"][0]["build_id"]
    return call_operation(cluster.get_admin_address(1), None, "permit.request", node_id=node_id,
                          build_id=build_id).get("state")


@pytest.mark.parametrize("is_drained", [False, True])
def test_undrain_admits_no_second_restart(start_fault_cluster, is_drained):
    cluster = start_fault_cluster(partition_count=1)
    wait_until(lambda: request_permit(cluster, 2) == "granted", "the first permit")
    if is_drained:
        cluster.run_admin("node", "drain", 2)
    cluster.run_admin("node", "undrain", 2)
    status = cluster.query_admin("cluster", "status")
    assert [(node["has_permit"], node["is_draining"]) for node in status["nodes"]] == [
        (False, False), (True, False), (False, False)]
    assert request_permit(cluster, 3) != "granted"
