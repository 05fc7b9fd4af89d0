"""Lost segment files are repaired in their own layouts, and on a full disk only by the primary."""

import re
import shutil

import pytest

from harness.commands import wait_until
from harness.faults.loop_disk import DISK_SIZE
from harness.faults.node_faults import stop_nodes
from harness.scenarios.checkpoints import wait_for_checkpoint
from harness.scenarios.formats import revert_to_format
from harness.scenarios.segment_damage import OPTIONS, fill_segments, list_segments
from harness.scenarios.two_disks import set_available_size

pytestmark = pytest.mark.bug(475)


def remove_segments(paths):
    for path in paths:
        for file_path in path.parent.glob(path.name.split(".")[0] + ".*"):
            file_path.unlink()


def wait_for_repair(cluster):
    wait_until(lambda: cluster.run_admin("cluster", "verify",
                                         expected_status=None).returncode == 0, "equal replicas")
    cluster.wait_until_recovered()


@pytest.mark.parametrize("loss", ["first_segments", "directory", "last_layout"])
def test_lost_segments_keep_their_layouts(start_fault_cluster, loss):
    cluster = start_fault_cluster(**OPTIONS)
    lines = fill_segments(cluster, 3)
    revert_to_format(cluster, 5)
    lines += fill_segments(cluster, 1)
    cluster.run_admin("upgrade", "finalize")
    wait_until(lambda: all(replica["format_version"] > 5 for node_id in cluster.node_ids
                           for replica in cluster.list_replicas(node_id, "events")), "the format")
    lines += fill_segments(cluster, 1)
    wait_for_checkpoint(cluster, 3)
    with stop_nodes(cluster, [3]):
        paths = list_segments(cluster, 3)
        compact_index = max(index for index, path in enumerate(paths) if ".2." in path.name)
        if loss == "directory":
            shutil.rmtree(paths[0].parent)
        else:
            remove_segments(paths[:2] if loss == "first_segments" else paths[compact_index + 1:])
    wait_for_repair(cluster)
    # A lost segment behind one of its layout is repaired into that one.
    expected_paths = paths[:compact_index + 2] if loss == "last_layout" else paths
    assert list_segments(cluster, 3) == expected_paths
    assert cluster.consume_lines("events") == lines


@pytest.mark.parametrize("format_version", [5, 6])
def test_repair_waits_for_space(start_fault_cluster, format_version):
    cluster = start_fault_cluster(disk_size=DISK_SIZE, shard_count=1,
                                  **(OPTIONS | {"scrub_interval": "1s"}))
    revert_to_format(cluster, format_version)
    fill_segments(cluster, 3)
    wait_for_checkpoint(cluster, 3)
    set_available_size(cluster.disks[3], 8 << 20)
    wait_until(lambda: "event=disk_full" in cluster.read_log(3), "a full disk")
    lost_path = list_segments(cluster, 3)[0]
    remove_segments([lost_path])
    wait_until(lambda: lost_path.exists()
               or re.search("event=repair_waiting .*the disk is full", cluster.read_log(3)),
               "a started or refused repair")
    assert not lost_path.exists()
    (cluster.disks[3].mount_point / "filler").unlink()
    wait_for_repair(cluster)


def test_primary_repairs_while_all_disks_are_full(start_fault_cluster):
    cluster = start_fault_cluster(disk_size=DISK_SIZE, shard_count=1,
                                  **(OPTIONS | {"scrub_interval": "1s"}))
    lines = fill_segments(cluster, 3)
    for node_id in cluster.node_ids:
        wait_for_checkpoint(cluster, node_id)
    for node_id in cluster.node_ids:
        set_available_size(cluster.disks[node_id], 8 << 20)
    wait_until(lambda: all("event=disk_full" in cluster.read_log(node_id)
                           for node_id in cluster.node_ids), "full disks")
    lost_path = list_segments(cluster, cluster.get_primary("events"))[0]
    remove_segments([lost_path])
    wait_until(lost_path.exists, "the repair")
    assert cluster.consume_lines("events") == lines
