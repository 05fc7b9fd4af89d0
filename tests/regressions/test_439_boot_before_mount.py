"""A boot before the disks are mounted does not make them count as restored."""

import pytest

from regressions.appends import check_append_succeeds
from regressions.detached_disks import detach_data_directories

LATE_IDS = [4, 5]


@pytest.mark.known_bug(439)
def test_group_serves_once_disks_are_mounted(start_fault_cluster):
    cluster = start_fault_cluster(6, 1, rack_count=3)
    cluster.run_admin("partition", "move", "events", 0, "--nodes", "4,5,6")
    cluster.produce_lines("events", ["value"])
    with detach_data_directories(cluster, LATE_IDS):
        cluster.start_nodes(LATE_IDS)
    check_append_succeeds(cluster)
