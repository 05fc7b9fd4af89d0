"""A roll from 1.4.0 continues after two members of five lose peer-generations.frame."""

import pytest

from harness.commands import VRLOG
from harness.faults.node_faults import stop_nodes
from harness.releases.release_binaries import get_binary
from harness.symptoms import check_symptom
from harness.upgrade import upgrade_node

pytestmark = pytest.mark.bug(4005)


@pytest.mark.known_bug(4005, is_race=True)
def test_roll_continues(start_fault_cluster):
    cluster = start_fault_cluster(5, 1, 5, binary=get_binary("1.4.0"))
    cluster.produce_lines("events", ["first"])
    cluster.verify_replicas()
    cluster.run_dev("roll", "--binary", VRLOG, 3, 4)
    for node_id in (3, 4):
        with stop_nodes(cluster, [node_id]):
            (cluster.get_data_directory(node_id) / "peer-generations.frame").unlink()
    result = upgrade_node(cluster, 1, VRLOG, "--timeout=5s", expected_status=None)
    with check_symptom():
        assert result.returncode == 0, result.stderr
