"""`storage check` reports no damage for files that a running node is changing."""

import json

import pytest

from harness.commands import VRLOG, run_command
from harness.faults.workload import Workload

pytestmark = pytest.mark.bug(236)


def check_directory(cluster):
    return json.loads(
        run_command(VRLOG, "storage", "check", cluster.get_data_directory(1), "--json").stdout)


def test_directory_in_use_has_no_findings(start_fault_cluster):
    cluster = start_fault_cluster(checkpoint_interval="1s")
    with Workload(cluster):
        for _ in range(60):
            report = check_directory(cluster)
            assert (report["is_restored"], report["findings"]) == (False, [])
    assert report["is_in_use"]
    cluster.run_dev("kill", 1)
    assert not check_directory(cluster)["is_in_use"]
