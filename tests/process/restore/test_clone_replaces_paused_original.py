"""The paused original of an attested clone loses no record that the clone has acknowledged."""

import pytest

from harness.commands import wait_until
from harness.faults.loop_disk import DISK_SIZE
from harness.faults.node_faults import kill_nodes, pause_nodes
from harness.scenarios.appends import append_values, check_offset_not_reused
from harness.scenarios.cloned_disks import clone_node_1

pytestmark = pytest.mark.bug(116)


@pytest.mark.known_bug(116, is_race=True)
def test_resumed_original_does_not_reuse_offset_of_clone(start_fault_cluster):
    cluster = start_fault_cluster(4, 1, disk_size=DISK_SIZE, digest_interval=None)
    cluster.run_admin("cluster", "set-control-nodes", "--control-nodes=4", "--force")
    cluster.run_admin("partition", "move", "events", 0, "--nodes", "1,2,3")
    cluster.wait_until_recovered()
    with kill_nodes(cluster, [3]), pause_nodes(cluster, [1]), clone_node_1(cluster) as clone:
        clone.start_node(1)
        wait_until(lambda: clone.call_node(1, "node.attest_disk", node_ids=[1])
                   .get("attested_nodes"), "the attestation")
        offset = append_values(cluster, 2, [b"acknowledged"])
        cluster.run_dev("kill", 2, 4)
    check_offset_not_reused(cluster, 1, offset)
