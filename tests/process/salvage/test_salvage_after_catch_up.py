"""Salvage copies the records that a survivor had received in an unfinished catch-up."""

import contextlib
import os

import pytest

from harness.commands import wait_until
from harness.scenarios.restores import wait_for_cluster_status

pytestmark = pytest.mark.bug(168)


def measure_segments(cluster):
    """Ignores a file that is renamed or deleted meanwhile."""
    size = 0
    for path in cluster.get_data_directory(1).glob("shard-*/16-0/segments/*.segment"):
        with contextlib.suppress(FileNotFoundError):
            size += path.stat().st_size
    return size


@pytest.mark.parametrize("has_checkpoint", [True, False], ids=["omitted", "deleted"])
def test_salvage_during_catch_up(start_fault_cluster, has_checkpoint):
    cluster = start_fault_cluster(3, 1, transfer_rate="1MiB", checkpoint_interval="1m")
    target = start_fault_cluster(1, 1, 1)
    cluster.run_admin("topic", "alter", "events", "--config=segment.bytes=256MiB")
    lines = [os.urandom(1000).hex() for _ in range(10_000)]
    cluster.produce_lines("events", lines[:10])
    cluster.verify_replicas()
    cluster.run_dev("stop" if has_checkpoint else "kill", 1)
    cluster.produce_lines("events", lines[10:])
    cluster.start_node(1)
    wait_until(lambda: measure_segments(cluster) > 4 << 20, "4 MiB of the transfer")
    cluster.run_dev("kill", 2, 3)
    wait_for_cluster_status(cluster, has_control_quorum=False)
    cluster.run_dev("stop" if has_checkpoint else "kill", 1)
    cluster.start_node(1)

    cluster.query_admin("partition", "salvage", "events", 0, "--to=saved",
                        "--bootstrap", target.bootstrap, node_id=1)
    copied_lines = target.consume_lines("saved")
    assert copied_lines == lines[:len(copied_lines)]
    assert len(copied_lines) > 3000
