"""`top` calls its consumer lags complete only if it lists every group."""

import time

import pytest

from harness.commands import wait_until

pytestmark = pytest.mark.bug(221)

GROUPS = {f"group-{index}" for index in range(12)}


def test_complete_report_after_failover_has_all_groups(start_fault_cluster, connect_client):
    cluster = start_fault_cluster(partition_count=1)
    cluster.produce_lines("events", ["value"])
    client = connect_client(cluster, 1)
    for group in GROUPS:
        client.commit_offsets(group, {0: 0})
    coordinator_id = client.find_coordinator("group-0")

    def list_groups_if_complete():
        report = cluster.call_node(coordinator_id % 3 + 1, "cluster.top", limit=100)
        return {row["group"] for row in report["groups"]} if report["is_lag_complete"] else None

    wait_until(lambda: list_groups_if_complete() == GROUPS, "a complete report")
    cluster.run_dev("kill", coordinator_id)
    for _ in range(12):
        time.sleep(0.25)
        groups = list_groups_if_complete()
        assert groups in (None, GROUPS)
