"""The delta of a revert to format 3 reaches a node that has missed only that delta."""

import pytest

from harness.faults.node_faults import kill_nodes
from harness.scenarios.formats import revert_to_format

pytestmark = pytest.mark.bug(425)


def test_node_that_was_down_converts(start_fault_cluster):
    cluster = start_fault_cluster(4, 1)
    revert_to_format(cluster, 4)
    # The second topic of a name has a min_leader_epoch, which format 3 lacks.
    cluster.run_admin("topic", "delete", "events")
    cluster.create_topic("events")
    cluster.wait_until_idle()
    with kill_nodes(cluster, [4]):
        cluster.run_admin("upgrade", "revert", "--format-version", 3)
    cluster.wait_until_recovered()
    cluster.run_admin("upgrade", "revert", "--format-version", 3)
