"""`cluster recover-metadata` delays a shorter retention, and reports it."""

import time

import pytest

from harness.scenarios.restored_groups import back_up_nodes
from harness.scenarios.restores import fork_metadata

pytestmark = pytest.mark.bug(131)


def test_shorter_retention_of_the_copy_can_be_undone(start_fault_cluster):
    cluster = start_fault_cluster(4, 1, rack_count=3, config={"segment.ms": 100})
    cluster.run_admin("partition", "move", "events", 0, "--nodes", "1,2,3")
    backups = back_up_nodes(cluster, [1, 2, 3], "replace")
    cluster.run_admin("topic", "alter", "events", "--config=retention.ms=100", "--force", node_id=4)
    with fork_metadata(cluster, backups):
        cluster.produce_lines("events", ["new"])
    time.sleep(3)
    cluster.run_admin("topic", "alter", "events", "--config=retention.ms=30d")
    assert cluster.consume_lines("events") == ["new"]
    assert any("retention.ms changes from the default to 100" in cluster.read_log(node_id)
               for node_id in (1, 2, 3))
