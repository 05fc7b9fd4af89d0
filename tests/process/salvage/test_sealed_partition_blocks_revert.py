"""A sealed partition refuses a revert also after a change of the control primary."""

import pytest

from harness.commands import VRLOG
from harness.upgrade import upgrade_node

pytestmark = pytest.mark.bug(519)


def test_sealed_partition_without_report_blocks_revert(start_fault_cluster):
    cluster = start_fault_cluster(5, 1, rack_count=3)
    format_level = cluster.get_format_floor()
    cluster.run_admin("partition", "move", "events", 0, "--nodes", "3,4,5")
    cluster.produce_lines("events", ["record"])
    cluster.wait_until_recovered()
    cluster.run_dev("kill", 4, 5)
    cluster.wait_for_status(live_node_count=3)
    cluster.run_admin("partition", "seal", "events", 0)
    for node_id in (4, 5):
        cluster.run_admin("node", "decommission", node_id, "--force")
    for node_id in (1, 2, 3):
        upgrade_node(cluster, node_id, VRLOG)
    result = cluster.run_admin("upgrade", "revert", "--timeout=20s", expected_status=1)
    assert "is sealed" in result.stderr
    assert cluster.query_admin("upgrade", "status")["format_level"] == format_level
