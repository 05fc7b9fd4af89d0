"""A decommissioned node joins again only with empty data directories."""

import shutil

import pytest

from harness.commands import wait_until

pytestmark = pytest.mark.bug(513)


def test_node_without_one_of_its_disks_is_refused(start_fault_cluster):
    cluster = start_fault_cluster(4, 1, data_directories="data/a,data/b")
    cluster.run_admin("node", "decommission", 4, node_id=1)
    cluster.run_dev("kill", 4)
    shutil.rmtree(cluster.get_data_directory(4) / "b")
    cluster.run_dev("start", 4, expected_status=None)
    wait_until(lambda: not cluster.is_running(4), "the refusal", timeout=20)
    assert "node_id=4 is decommissioned" in cluster.read_log(4)
