"""A disk that missed a change of shard_count is used again, although it lacks space for that."""

import pytest

from faults.loop_disk import DISK_SIZE
from faults.node_faults import kill_nodes
from harness.symptoms import check_symptom
from regressions.node_config import set_node_setting
from regressions.two_disks import create_topic_on_node_1, run_two_disk_cluster, set_available_size


@pytest.mark.known_bug(441)
def test_intact_disk_without_space_for_new_wals_serves(tmp_path):
    with run_two_disk_cluster(tmp_path, DISK_SIZE) as (cluster, disks):
        create_topic_on_node_1(cluster, 4)
        set_available_size(disks[1], 30 << 20)
        with kill_nodes(cluster, [1]):
            set_node_setting(cluster, 1, "shard_count", 4)
            disks[1].unmount()
        with kill_nodes(cluster, [1]):
            disks[1].mount()
        failures = [disk["failure"] for disk in cluster.call_node(1, "node.status")["disks"]]
    with check_symptom():
        assert not any(failures), failures
