"""A machine that returns to a snapshot with its memory loses no record beside a lagging member."""

import pytest

from harness.faults.loop_disk import DISK_SIZE
from harness.scenarios.appends import append_values, check_offset_not_reused
from harness.scenarios.snapshots import revert_machine

pytestmark = pytest.mark.bug(120)


@pytest.mark.known_bug(120, is_race=True)
def test_resumed_snapshot_does_not_reuse_offset(start_fault_cluster):
    cluster = start_fault_cluster(partition_count=1, disk_size=DISK_SIZE)
    cluster.run_dev("kill", 1, 3)
    with revert_machine(cluster, 1):
        cluster.start_node(1)
        offset = append_values(cluster, 2, [b"acknowledged"])
        cluster.run_dev("kill", 1, 2)
    cluster.start_nodes([1, 3])
    check_offset_not_reused(cluster, 1, offset)
