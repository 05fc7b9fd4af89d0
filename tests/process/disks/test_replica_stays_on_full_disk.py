"""A replica leaves its full disk although it is behind and has missed a view change."""

import pytest

from harness.commands import wait_until
from harness.faults.loop_disk import DISK_SIZE
from harness.faults.node_faults import kill_nodes
from harness.filler import make_filler_lines
from harness.reboot import clear_machine_memory
from harness.scenarios.stalled_groups import create_assigned_topic
from harness.scenarios.two_disks import run_two_disk_cluster, set_available_size, sort_disks

pytestmark = pytest.mark.bug(457)

LINES = make_filler_lines(4000, 1000)


@pytest.mark.parametrize("is_reboot, is_empty", [(False, False), (True, False), (True, True)])
def test_replica_in_view_change_leaves_full_disk(tmp_path, is_reboot, is_empty):
    first_lines = [] if is_empty else LINES
    with run_two_disk_cluster(tmp_path, DISK_SIZE) as (cluster, disks):
        create_assigned_topic(cluster, "events", [[1, 2, 3]])
        cluster.wait_until_recovered()
        # A clean stop records a commit. The last test has a replica without one.
        cluster.run_dev("stop", 1)
        cluster.start_node(1)
        wait_until(lambda: [replica["role"] for replica in cluster.list_replicas(1, "events")]
                   == ["primary"], "the return of the primary")
        cluster.produce_lines("events", first_lines)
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
        assert cluster.consume_lines("events") == first_lines + LINES


def test_replica_without_known_commit_leaves_full_disk(tmp_path):
    with run_two_disk_cluster(tmp_path, DISK_SIZE, checkpoint_interval="1h") as (cluster, disks):
        create_assigned_topic(cluster, "events", [[1, 2, 3]])
        cluster.wait_until_recovered()
        source, target = sort_disks(cluster, disks)
        with kill_nodes(cluster, [1]):
            set_available_size(source, 8 << 20)
            clear_machine_memory(cluster, [1])
            # As after a power loss in the group's first half second.
            (source.mount_point / "shard-0" / "commits").unlink(missing_ok=True)
            cluster.produce_lines("events", LINES)
        wait_until(lambda: sort_disks(cluster, disks)[0] is target, "the move")
        (source.mount_point / "filler").unlink()
        with kill_nodes(cluster, [1]):
            pass
        cluster.verify_replicas()
        assert cluster.consume_lines("events") == LINES
