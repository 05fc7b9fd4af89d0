"""A disk that missed a change of shard_count is used again, although it lacks space for that."""

import pytest

from harness.faults.loop_disk import DISK_SIZE
from harness.faults.node_faults import kill_nodes
from harness.scenarios.node_config import set_node_setting
from harness.scenarios.restored_groups import wait_for_status_text
from harness.scenarios.two_disks import (create_topic_on_node_1, run_two_disk_cluster,
                                         set_available_size)

pytestmark = pytest.mark.bug(441)


def test_intact_disk_without_space_for_new_wals_serves(tmp_path):
    with run_two_disk_cluster(tmp_path, DISK_SIZE) as (cluster, disks):
        create_topic_on_node_1(cluster, 4)
        values = [f"value-{partition}" for partition in range(4)]
        for partition, value in enumerate(values):
            cluster.produce_lines("events", [value], f"--partition={partition}")
        set_available_size(disks[1], 30 << 20)
        with kill_nodes(cluster, [1]):
            set_node_setting(cluster, 1, "shard_count", 4)
            disks[1].unmount()
        with kill_nodes(cluster, [1]):
            disks[1].mount()
        failures = [disk["failure"] for disk in cluster.call_node(1, "node.status")["disks"]]
        assert not any(failures), failures
        wait_for_status_text(cluster, "shard_count=4 cannot be applied")
        assert sorted(cluster.consume_lines("events")) == values
