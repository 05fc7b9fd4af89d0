"""The check before the removal of a replica covers the records whose deletion can be undone."""

import pytest

from harness.commands import wait_until
from harness.scenarios import segment_damage

pytestmark = pytest.mark.bug(141)


def test_removal_keeps_the_last_readable_copy(start_fault_cluster):
    cluster = start_fault_cluster(**segment_damage.OPTIONS)
    lines = segment_damage.fill_segments(cluster)
    cluster.run_admin("partition", "move", "events", 0, "--nodes=1,2,3")
    segment_damage.damage_segments(cluster, 1, [0])
    wait_until(lambda: cluster.get_primary("events") == 1, "node 1 to lead")
    cluster.run_client("partition", "delete-records", "events", 0, "--before=1000")
    cluster.run_admin("topic", "alter", "events", "--replicas=1", "--force")
    wait_until(lambda: cluster.list_members("events") == [[1]], "the removal")
    cluster.run_admin("partition", "undelete-records", "events", 0)
    assert cluster.consume_lines("events") == lines
