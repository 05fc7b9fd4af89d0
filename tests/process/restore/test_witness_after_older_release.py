"""A witness is no proof once a release without witnesses has written to the disk."""

import pytest

from harness.commands import VRLOG, run_command
from harness.faults.loop_disk import DISK_SIZE
from harness.reboot import start_without_witness
from harness.scenarios.appends import append_values, check_offset_not_reused
from harness.scenarios.formats import revert_to_format
from harness.scenarios.snapshots import revert_machine

pytestmark = pytest.mark.bug(113)


def test_block_image_from_before_older_release_is_not_current(start_fault_cluster):
    cluster = start_fault_cluster(partition_count=1, disk_size=DISK_SIZE)
    revert_to_format(cluster, 3)
    cluster.run_dev("kill", 1, 3)
    with revert_machine(cluster, 1):
        start_without_witness(cluster, 1)
        offset = append_values(cluster, 2, [b"acknowledged"])
        cluster.run_dev("kill", 1, 2)
    cluster.run_dev("start", "--binary", VRLOG, 1, 3)
    check_offset_not_reused(cluster, 1, offset)
    assert "may have been mounted again" in cluster.read_log(1)
    cluster.start_node(2)
    cluster.wait_until_recovered()
    assert cluster.consume_lines("events")[offset] == "acknowledged"


@pytest.mark.parametrize("is_finalized", [False, True])
def test_proof_survives_a_bind_mount_or_a_remount_after_finalize(start_fault_cluster, is_finalized):
    cluster = start_fault_cluster(partition_count=1, disk_size=DISK_SIZE)
    if not is_finalized:
        revert_to_format(cluster, 3)
    cluster.wait_until_recovered()
    cluster.run_dev("kill", 1, 3)
    disk = cluster.disks[1]
    if is_finalized:
        disk.unmount()
        disk.mount()
    # Each start of a container or a systemd sandbox makes such a mount.
    run_command("mount", "--bind", disk.mount_point, disk.mount_point)
    try:
        cluster.start_node(1)
        append_values(cluster, 2, [b"value"])
    finally:
        cluster.run_dev("kill", 1)
        disk.unmount()
