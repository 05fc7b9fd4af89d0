"""A drained member with space counts for the majority that a full disk leaves."""

import pytest

from harness.faults.loop_disk import DISK_SIZE
from harness.faults.node_faults import fill_disks
from harness.scenarios.restored_groups import wait_for_status_text

pytestmark = pytest.mark.bug(434)


def test_two_members_with_space_acknowledge(start_fault_cluster):
    cluster = start_fault_cluster(partition_count=1, disk_size=DISK_SIZE)
    cluster.run_admin("node", "drain", 2)
    with fill_disks(cluster, [3]):
        wait_for_status_text(cluster, "'is_disk_full': True")
        cluster.produce_lines("events", ["value"])
