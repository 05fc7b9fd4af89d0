"""A takeover from a release with a witness keeps the proof of freshness below format 4."""

import pytest

from harness.commands import VRLOG
from harness.faults.loop_disk import DISK_SIZE
from harness.releases.release_binaries import PREVIOUS_RELEASE
from harness.scenarios.appends import append_values
from harness.scenarios.formats import revert_to_format

pytestmark = pytest.mark.bug(471)


@pytest.mark.parametrize("binary", [VRLOG, PREVIOUS_RELEASE], ids=["current", "previous"])
def test_successor_keeps_the_proof(start_fault_cluster, binary):
    cluster = start_fault_cluster(partition_count=1, disk_size=DISK_SIZE, binary=binary)
    revert_to_format(cluster, 3)
    log_size = len(cluster.read_log(1))
    cluster.run_dev("roll", "--binary", VRLOG, 1)
    assert "disk_unproven" not in cluster.read_log(1)[log_size:]
    cluster.run_dev("kill", 3)
    append_values(cluster, 2, [b"value"])
