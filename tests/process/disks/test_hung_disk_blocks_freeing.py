"""A hung disk does not stop the freeing of deleted segments on the node's other disk."""

import re
from pathlib import Path

import pytest

from harness.commands import run_command, wait_until
from harness.faults.damage import SEGMENTS
from harness.faults.loop_disk import DISK_SIZE
from harness.faults.node_client import NodeClient
from harness.filler import make_filler_lines
from harness.scenarios.appends import delete_records
from harness.scenarios.two_disks import create_topic_on_node_1, run_two_disk_cluster
from harness.symptoms import check_symptom

pytestmark = pytest.mark.bug(407)


def has_unlinked_segment(cluster, disk):
    descriptors = run_command("ls", "-l", f"/proc/{cluster.get_pid(1)}/fd", expected_status=None)
    return re.search(rf"{disk.mount_point}/.*\.segment \(deleted\)", descriptors.stdout)


def test_working_disk_frees_deleted_segments(tmp_path):
    with (run_two_disk_cluster(tmp_path, DISK_SIZE, record_deletion_delay="0s",
                               checkpoint_interval="1s") as (cluster, (hung_disk, working_disk)),
          NodeClient(cluster, 1) as client):
        create_topic_on_node_1(cluster, 4)
        partitions = {Path(replica["data_directory"]): replica["partition"]
                      for replica in cluster.list_replicas(1, "events")}
        lines = make_filler_lines(600, 100_000)
        for partition in partitions.values():
            cluster.produce_lines("events", lines, "--partition", partition)
        delete_records(client, len(lines), partitions[hung_disk.mount_point])
        wait_until(lambda: not list(hung_disk.mount_point.glob(SEGMENTS)), "the first unlink")
        with hung_disk.block_writes():
            delete_records(client, len(lines), partitions[working_disk.mount_point])
            wait_until(lambda: not list(working_disk.mount_point.glob(SEGMENTS)), "the next unlink")
            with check_symptom():
                wait_until(lambda: not has_unlinked_segment(cluster, working_disk), "free space",
                           timeout=30)
