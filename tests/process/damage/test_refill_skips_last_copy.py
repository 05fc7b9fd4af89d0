"""A disk that returns keeps the last intact copy of a range that the other members have damaged."""

import pytest

from harness.commands import wait_until
from harness.faults.damage import zero_file
from harness.faults.node_faults import stop_nodes
from harness.scenarios.checkpoints import wait_for_checkpoint
from harness.scenarios.segment_damage import fill_segments, list_segments
from harness.scenarios.two_disks import run_two_disk_cluster, sort_disks

pytestmark = pytest.mark.bug(166)


def test_returning_disk_keeps_last_copy(tmp_path):
    with run_two_disk_cluster(tmp_path, 128 << 20, scrub_interval="1d") as (cluster, disks):
        cluster.create_topic("events", config={"segment.bytes": "256KiB"})
        lines = fill_segments(cluster, 3)
        for node_id in cluster.node_ids:
            wait_for_checkpoint(cluster, node_id)
        disk = sort_disks(cluster, disks)[0]
        with stop_nodes(cluster, cluster.node_ids):
            for node_id in (2, 3):
                zero_file(list_segments(cluster, node_id)[1], None)
            disk.unmount()
            log_size = len(cluster.read_log(1))

        def has_attempted_refill():
            # The members need one attempt each to find their damage.
            failure_count = cluster.read_log(1)[log_size:].count(' is damaged"')
            return failure_count >= 4 or cluster.has_primary([1], "events")

        wait_until(has_attempted_refill, "the refill to reach the damaged range")
        with stop_nodes(cluster, [1]):
            disk.mount()
        assert cluster.consume_lines("events") == lines
