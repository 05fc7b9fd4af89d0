"""A node that was down during a revert completes a majority with peers that were rolled back."""

import pytest

from harness.commands import VRLOG, wait_until
from harness.releases.release_binaries import PREVIOUS_FORMAT, PREVIOUS_RELEASE
from harness.scenarios.formats import revert_to_format

pytestmark = pytest.mark.bug(486)


@pytest.mark.parametrize("format_version", [PREVIOUS_FORMAT, 4])
def test_node_that_missed_revert_votes(start_fault_cluster, format_version):
    def wait_for_append(line):
        wait_until(lambda: cluster.run_client("produce", "events", "--timeout=2s", input_text=line,
                                              expected_status=None).returncode == 0, "an append")

    # Without records, no segment layout blocks the revert.
    cluster = start_fault_cluster(partition_count=1)
    cluster.run_dev("stop", 3)
    revert_to_format(cluster, format_version)
    cluster.run_dev("stop", 1, 2)
    cluster.run_dev("start", "--binary", PREVIOUS_RELEASE, 1, 2)
    wait_for_append("before")
    cluster.run_dev("kill", 1)
    cluster.run_dev("start", "--binary", VRLOG, 3)
    wait_for_append("after")
    assert set(cluster.consume_lines("events")) == {"before", "after"}
