"""A primary with a full disk hands over, although each backup is only a fallback candidate."""

import pytest

from harness.commands import wait_until
from harness.faults.node_faults import fill_disks
from harness.scenarios.segment_damage import (SLOW_REPAIR_OPTIONS, SLOW_REPAIR_SEGMENT_COUNT,
                                              fill_segments, is_damaged, remove_all_segments)

pytestmark = pytest.mark.bug(498)


@pytest.mark.parametrize("drained_count", [0, 1])
def test_backups_with_space_accept_appends(start_fault_cluster, drained_count):
    cluster = start_fault_cluster(disk_size=128 << 20, **SLOW_REPAIR_OPTIONS)
    fill_segments(cluster, SLOW_REPAIR_SEGMENT_COUNT)
    primary, *backups = cluster.list_partitions("events")[0]["target_nodes"]
    for node_id in backups[:drained_count]:
        cluster.run_admin("node", "drain", node_id)
    repairing_ids = backups[drained_count:]
    remove_all_segments(cluster, repairing_ids)
    wait_until(lambda: cluster.has_primary([primary], "events"), "the intact primary")
    with fill_disks(cluster, [primary]):
        wait_until(lambda: cluster.has_primary(backups, "events"), "a primary with space")
        cluster.produce_lines("events", ["value"])
        assert all(is_damaged(cluster, node_id) for node_id in repairing_ids)
