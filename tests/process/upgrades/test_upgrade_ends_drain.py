"""A drain lasts until the node's machine has restarted, also across a `node upgrade`."""

import pytest

from harness.commands import VRLOG
from harness.symptoms import check_symptom
from harness.upgrade import upgrade_node

pytestmark = pytest.mark.bug(485)


@pytest.mark.known_bug(485, is_race=True)
def test_second_drain_waits_after_takeover(start_fault_cluster):
    cluster = start_fault_cluster(partition_count=1)
    cluster.run_admin("node", "drain", 3)
    upgrade_node(cluster, 3, VRLOG)
    result = cluster.run_admin("node", "drain", 2, "--timeout=15s", expected_status=None)
    with check_symptom():
        assert result.returncode != 0
