"""A successful `node undrain` ends a decommission, also one that a command is polling."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.commands import wait_until
from harness.filler import make_filler_lines

pytestmark = pytest.mark.bug(214)


def test_undrained_node_stays_active(start_fault_cluster):
    def get_node_state():
        nodes = cluster.wait_for_status(has_control_quorum=True)["nodes"]
        return next((node["state"] for node in nodes if node["node_id"] == 4), "removed")

    cluster = start_fault_cluster(4, 1, rack_count=3, transfer_rate="1MiB")
    cluster.run_admin("partition", "move", "events", 0, "--nodes", "2,3,4")
    cluster.produce_lines("events", make_filler_lines(2000, 1000))
    with ThreadPoolExecutor() as executor:
        executor.submit(cluster.run_admin, "node", "decommission", 4, expected_status=None)
        wait_until(lambda: get_node_state() != "active", "the start of the decommission")
        result = cluster.run_admin("node", "undrain", 4, node_id=1, expected_status=None)
    state = get_node_state()
    assert result.returncode != 0 or state == "active"
