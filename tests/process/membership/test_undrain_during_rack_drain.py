"""A waiting `rack drain` does not drain a node again after its confirmed `node undrain`."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.commands import wait_until
from harness.faults.node_faults import stop_nodes
from harness.scenarios.restores import wait_for_cluster_status

pytestmark = pytest.mark.bug(214)


def test_undrained_node_stays_undrained(start_fault_cluster):
    def list_permit_holders():
        return cluster.query_admin("upgrade", "status")["permit_holders"]

    cluster = start_fault_cluster(9, 1, rack_count=3)
    cluster.run_admin("partition", "move", "events", 0, "--nodes", "7,8,9")
    with stop_nodes(cluster, [8]):
        wait_for_cluster_status(cluster, live_node_count=8)
        with ThreadPoolExecutor() as executor:
            executor.submit(cluster.run_admin, "rack", "drain", "rack-2", "--timeout=6s",
                            expected_status=None)
            wait_until(lambda: list_permit_holders() == [3, 6], "two permits")
            cluster.run_admin("node", "undrain", 3)
        holders = list_permit_holders()
    assert 3 not in holders
