"""`cluster verify` reports a replica that has stopped at a fork, also after it left its group."""

import pytest

from harness.scenarios.cluster_setups import start_forked_cluster
from harness.scenarios.restores import wait_for_cluster_status
from harness.symptoms import check_symptom

pytestmark = pytest.mark.bug(237)


def test_replaced_forked_replica_is_a_difference(start_fault_cluster):
    cluster = start_forked_cluster(start_fault_cluster)
    cluster.run_dev("up", "--nodes", 4, "--timeout=3s", expected_status=None)
    wait_for_cluster_status(cluster, live_node_count=4)
    cluster.run_admin("partition", "move", "events", 0, "--from", 2, "--to", 4, "--force")
    assert cluster.list_replicas(2, "events")[0]["is_forked"]
    differences = cluster.call_node(1, "cluster.verify")["differences"]
    with check_symptom():
        assert "events" in [difference["topic"] for difference in differences]
