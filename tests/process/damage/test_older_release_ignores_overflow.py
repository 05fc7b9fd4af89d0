"""A release that does not read overflow files refuses a data directory that has one."""

import pytest

from harness.commands import VRLOG, run_command, wait_until
from harness.faults import network
from harness.releases.release_binaries import get_binary
from harness.scenarios.stalled_groups import SETTINGS, stall_partitions

pytestmark = pytest.mark.bug(454)


@pytest.mark.parametrize("release, format_version", [("1.4.0", 6), ("1.0.0", 1)])
def test_older_release_refuses_overflow_files(start_fault_cluster, release, format_version):
    cluster = start_fault_cluster(5, 1, failure_timeout="1s", **SETTINGS)
    cluster.run_admin("upgrade", "revert", "--format-version", format_version)
    old_binary, directory = get_binary(release), cluster.get_data_directory(1)
    with stall_partitions(cluster, [[1, 4, 5]] * 12, network.make_links([1, 2, 3], [4, 5])):
        wait_until(lambda: list(directory.glob("shard-0/overflow-*[!p]")), "an overflow file")
        cluster.run_dev("kill", 1)
        result = cluster.run_dev("start", "--binary", old_binary, 1, expected_status=78)
        assert "overflow-needs-release-1.5.0" in result.stderr
        run_command(old_binary, "storage", "check", directory, expected_status=78)
        cluster.run_dev("start", "--binary", VRLOG, 1)
    cluster.wait_until_recovered()
    wait_until(lambda: not list(directory.glob("overflow-*")), "the deletion of the marker")
    cluster.run_dev("stop", 1)
    cluster.run_dev("start", "--binary", old_binary, 1)
    cluster.wait_until_healthy()
    assert "event=log_damaged" not in cluster.read_log(1)
