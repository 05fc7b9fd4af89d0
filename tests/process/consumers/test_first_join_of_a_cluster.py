"""A JoinGroup waits until its node knows the coordinator partitions."""

import pytest

from harness.faults.node_client import make_join

pytestmark = pytest.mark.bug(524)

COORDINATOR_NOT_AVAILABLE = 15


def test_join_waits_for_the_coordinator_partitions(start_fault_cluster, connect_client):
    cluster = start_fault_cluster(partition_count=1)
    response = connect_client(cluster, 2).call_api(make_join("group"))
    assert response.error_code != COORDINATOR_NOT_AVAILABLE
