"""The previous release reads the overflow files of this build, and deletes their marker."""

import pytest

from harness.commands import wait_until
from harness.faults import network
from harness.releases.release_binaries import PREVIOUS_FORMAT, PREVIOUS_RELEASE
from harness.scenarios.stalled_groups import SETTINGS, stall_partitions

pytestmark = pytest.mark.bug(454)


@pytest.mark.parametrize("format_version", [1, PREVIOUS_FORMAT])
def test_previous_release_reads_overflow_files(start_fault_cluster, format_version):
    cluster = start_fault_cluster(5, 1, failure_timeout="1s", **SETTINGS)
    cluster.run_admin("upgrade", "revert", "--format-version", format_version)
    directory = cluster.get_data_directory(1)
    with stall_partitions(cluster, [[1, 4, 5]] * 12, network.make_links([1, 2, 3], [4, 5])):
        wait_until(lambda: list(directory.glob("shard-0/overflow-*[!p]")), "an overflow file")
        cluster.run_dev("kill", 1)
        assert list(directory.glob("overflow-needs-release-1.5.0-*"))
        cluster.run_dev("start", "--binary", PREVIOUS_RELEASE, 1)
    cluster.wait_until_recovered()
    wait_until(lambda: not list(directory.glob("overflow-*")), "the deletion of the marker")
    cluster.verify_replicas()
    assert "event=log_damaged" not in cluster.read_log(1)
