"""The topic that salvage creates has no setting that deletes or refuses the copy."""

import pytest

from harness.scenarios.restores import wait_for_cluster_status
from harness.scenarios.salvaging import run_salvage

pytestmark = pytest.mark.bug(143)


def test_new_topic_has_no_stricter_limits(start_fault_cluster):
    cluster = start_fault_cluster(5, 1, 5, config={
        "retention.ms": 86_400_000, "retention.bytes": "4MiB", "min.insync.replicas": 3})
    target_cluster = start_fault_cluster(1, 1, 1)
    cluster.produce_lines("events", ["kept"])
    cluster.run_admin("topic", "alter", "events", "--config=retention.ms=1h", node_id=1)
    cluster.verify_replicas()
    cluster.run_dev("kill", 3, 4, 5)
    wait_for_cluster_status(cluster, has_control_quorum=False)
    assert "Settings not copied: retention.bytes,min.insync.replicas." in run_salvage(
        cluster, target_cluster).stdout
    assert target_cluster.query_admin("topic", "describe", "saved")["config"] == {
        "retention.ms": "86400000", "segment.bytes": "1048576"}
    assert target_cluster.consume_lines("saved") == ["kept"]
