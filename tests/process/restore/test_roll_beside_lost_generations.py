"""A roll continues after two members of five lose peer-generations.frame."""

import pytest

from harness.commands import VRLOG
from harness.faults.node_faults import stop_nodes
from harness.releases.release_binaries import PREVIOUS_RELEASE
from harness.upgrade import upgrade_node

pytestmark = pytest.mark.bug(4005)


def test_roll_continues(start_fault_cluster):
    cluster = start_fault_cluster(5, 1, 5, binary=PREVIOUS_RELEASE)
    cluster.produce_lines("events", ["first"])
    cluster.verify_replicas()
    cluster.run_dev("roll", "--binary", VRLOG, 3, 4)
    for node_id in (3, 4):
        with stop_nodes(cluster, [node_id]):
            (cluster.get_data_directory(node_id) / "peer-generations.frame").unlink()
    upgrade_node(cluster, 1, VRLOG)
