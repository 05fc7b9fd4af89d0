"""Compressed partitions move from a nearly full disk to one with space for their files."""

import pytest

from harness.commands import wait_until
from harness.filler import make_filler_lines
from harness.scenarios.two_disks import run_two_disk_cluster, set_available_size
from harness.symptoms import check_symptom

pytestmark = pytest.mark.bug(408)


def test_partition_leaves_nearly_full_disk(tmp_path):
    with run_two_disk_cluster(tmp_path, 128 << 20) as (cluster, disks):
        cluster.create_topic("events", 4)
        cluster.wait_until_recovered()
        # Each partition has 60 MB of records in files of less than 10 MB.
        lines = [line.ljust(1000) for line in make_filler_lines(60_000, 100)]
        for replica in cluster.list_replicas(1, "events"):
            if replica["data_directory"] == str(disks[0].mount_point):
                cluster.produce_lines("events", lines, "--partition", replica["partition"])
        set_available_size(disks[0], 20 << 20)
        with check_symptom():
            wait_until(lambda: "event=replica_moved " in cluster.read_log(1), "a move")
