"""A node applies metadata while another program takes every free block of its disk."""

import pytest

from harness.commands import wait_until
from harness.scenarios.full_disks import keep_disks_full

pytestmark = pytest.mark.bug(479)


def test_metadata_is_applied_without_free_blocks(start_fault_cluster):
    def get_version(node_id):
        return cluster.call_node(node_id, "node.status").get("metadata_version", 0)

    cluster = start_fault_cluster(partition_count=1, disk_size=192 << 20, shard_count=1)
    with keep_disks_full(cluster, [3]):
        for index in range(60):
            cluster.run_admin("topic", "alter", "events", f"--config=retention.ms={10**10 + index}",
                              node_id=1)
            expected_version = get_version(1)
            wait_until(lambda: get_version(3) >= expected_version, "the metadata")
