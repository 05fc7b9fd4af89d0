"""A partition whose only replica was lost with a disk does not keep that node's restart permit."""

import pytest

from harness.commands import wait_until

pytestmark = pytest.mark.bug(450)


def test_next_node_can_drain(start_fault_cluster):
    cluster = start_fault_cluster(partition_count=3, replica_count=1)
    cluster.run_admin("node", "drain", 2)
    cluster.wipe_node(2)
    cluster.start_node(2)
    wait_until(lambda: any(replica["role"] in ("primary", "backup")
                           for replica in cluster.list_replicas(2, "__control")), "the refill")
    result = cluster.run_admin("node", "drain", 3, "--timeout=60s", expected_status=None)
    assert result.returncode == 0, result.stderr
