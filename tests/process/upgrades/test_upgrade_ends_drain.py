"""A drain lasts until the node's machine has restarted, also across a `node upgrade`."""

import pytest

from harness.commands import VRLOG
from harness.upgrade import upgrade_node

pytestmark = pytest.mark.bug(485)


def test_second_drain_waits_after_takeover(start_fault_cluster):
    cluster = start_fault_cluster(partition_count=1)
    cluster.run_admin("node", "drain", 3)
    upgrade_node(cluster, 3, VRLOG)
    cluster.wait_until_idle()
    result = cluster.run_admin("node", "drain", 2, "--timeout=2s", expected_status=1)
    assert "node 3 holds a restart permit" in result.stdout + result.stderr
