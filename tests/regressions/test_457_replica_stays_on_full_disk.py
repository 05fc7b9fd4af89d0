"""A replica leaves its full disk although it is behind and has missed a view change."""

import pytest

from faults.loop_disk import DISK_SIZE
from faults.node_faults import kill_nodes
from harness.commands import wait_until
from harness.filler import make_filler_lines
from harness.reboot import clear_machine_memory
from regressions.stalled_groups import create_assigned_topic
from regressions.two_disks import run_two_disk_cluster, set_available_size, sort_disks

LINES = make_filler_lines(4000, 1000)


@pytest.mark.parametrize("is_reboot", [False, True])
def test_replica_in_view_change_leaves_full_disk(tmp_path, is_reboot):
    with run_two_disk_cluster(tmp_path, DISK_SIZE) as (cluster, disks):
        create_assigned_topic(cluster, "events", [[1, 2, 3]])
        cluster.produce_lines("events", LINES)
        source, target = sort_disks(cluster, disks)
        with kill_nodes(cluster, [1]):
            set_available_size(source, 8 << 20)
            if is_reboot:
                clear_machine_memory(cluster, [1])
            cluster.produce_lines("events", LINES)
        wait_until(lambda: sort_disks(cluster, disks)[0] is target, "the move")
        wait_until(lambda: any(replica["role"] in ("primary", "backup")
                               for replica in cluster.list_replicas(1, "events")), "the catch-up")
        (source.mount_point / "filler").unlink()
        cluster.wait_until_recovered()
        cluster.verify_replicas()
        assert cluster.consume_lines("events") == 2 * LINES
