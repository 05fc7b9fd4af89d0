"""A node that has lost its *.frame files forms no majority with the original of a cloned disk."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from faults.damage import damage_directory
from faults.loop_disk import DISK_SIZE
from faults.node_faults import kill_nodes
from faults.test_cloned_disks import clone_node_1
from harness.commands import wait_until
from regressions.appends import append_values, check_offset_not_reused


@pytest.mark.parametrize("is_attested", [
    False, pytest.param(True, marks=pytest.mark.known_bug(110, is_race=True))])
def test_original_does_not_reuse_offset_of_clone(start_fault_cluster, is_attested):
    cluster = start_fault_cluster(partition_count=1, disk_size=DISK_SIZE, digest_interval=None)
    with kill_nodes(cluster, [1]), clone_node_1(cluster) as clone:
        clone.start_node(1)
        wait_until(lambda: "event=control_session_started" in clone.read_log(1), "a registration")
        wait_until(lambda: cluster.call_node(2, "cluster.status").get("is_healthy"), "recovery")
        cluster.run_dev("kill", 3)
        offset = append_values(cluster, 2, [b"acknowledged"])
        cluster.run_dev("kill", 2)
    damage_directory(cluster.get_data_directory(3), "metadata_deleted", None)
    cluster.start_node(3)
    with ThreadPoolExecutor() as executor:
        # The append must be waiting, because the control group detects the original soon after.
        if is_attested:
            executor.submit(cluster.run_admin, "node", "attest-disk", 3, node_id=3)
        check_offset_not_reused(cluster, 1, offset)
