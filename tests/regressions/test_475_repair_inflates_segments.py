"""Lost segment files are repaired in their own layouts, and not on a full disk."""

import shutil

import pytest

from faults.loop_disk import DISK_SIZE
from faults.node_faults import stop_nodes
from harness.commands import wait_until
from regressions.checkpoints import wait_for_checkpoint
from regressions.formats import revert_to_format
from regressions.segment_damage import OPTIONS, fill_segments, list_segments
from regressions.two_disks import set_available_size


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
    wait_until(lambda: "event=repair_waiting" in cluster.read_log(3), "a refused repair")
    assert not lost_path.exists()
    (cluster.disks[3].mount_point / "filler").unlink()
    wait_for_repair(cluster)
