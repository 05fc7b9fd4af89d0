"""A witness is no proof once a release without witnesses has written to the disk."""

import pytest

from faults.loop_disk import DISK_SIZE
from harness.commands import VRLOG
from regressions.appends import append_values, check_offset_not_reused
from regressions.snapshots import revert_machine
from release_binaries import get_binary


@pytest.mark.known_bug(113, is_race=True)
def test_block_image_from_before_older_release_is_not_current(start_fault_cluster):
    old_binary = get_binary("1.2.4")
    cluster = start_fault_cluster(partition_count=1, disk_size=DISK_SIZE, binary=old_binary)
    cluster.run_dev("roll", "--binary", VRLOG)
    cluster.run_dev("kill", 1, 3)
    # Unlike `vrlog dev start`, another supervisor leaves the witness as it was.
    with revert_machine(cluster, 1):
        cluster.run_dev("start", "--binary", old_binary, 1)
        offset = append_values(cluster, 2, [b"acknowledged"])
        cluster.run_dev("kill", 1, 2)
    cluster.run_dev("start", "--binary", VRLOG, 1, 3)
    check_offset_not_reused(cluster, 1, offset)
