"""A group that waits after a restore serves again once the original disks are back."""

import pytest

from harness.scenarios.appends import check_append_succeeds
from harness.scenarios.detached_disks import detach_data_directories
from harness.scenarios.restored_groups import back_up_nodes
from harness.scenarios.restores import restore_nodes

pytestmark = pytest.mark.bug(440)

RESTORED_IDS = [4, 5]


@pytest.mark.known_bug(440)
def test_original_disks_end_the_wait(start_fault_cluster):
    cluster = start_fault_cluster(6, 1, rack_count=3)
    cluster.run_admin("partition", "move", "events", 0, "--nodes", "4,5,6")
    backups = back_up_nodes(cluster, RESTORED_IDS, "replace")
    cluster.produce_lines("events", ["value"])
    with detach_data_directories(cluster, RESTORED_IDS):
        restore_nodes(cluster, RESTORED_IDS, backups)
    check_append_succeeds(cluster)
