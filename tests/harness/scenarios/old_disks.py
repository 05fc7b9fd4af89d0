"""Nodes that boot on an old disk."""

from harness.commands import wait_until
from harness.faults.produce_connection import append_record

# A member that wrongly counts itself would start a view well within request_hold_timeout.
SETTINGS = {"partition_count": 1, "boot_wait": "200ms", "request_hold_timeout": "2s"}
LINES = ["before the backup", "after the backup"]


def append_without_node_3(cluster):
    """Ends with every node stopped."""
    cluster.wait_until_recovered()
    cluster.run_dev("kill", 3)
    cluster.produce_lines("events", LINES[1:])
    cluster.run_dev("kill", 1, 2)


def check_wait_for_node_2(cluster):
    assert append_record(cluster, 3) != 0
    assert not any(replica["role"] == "primary" for node_id in (1, 3)
                   for replica in cluster.call_node(node_id, "node.status")["replicas"])
    cluster.start_node(2)
    wait_until(lambda: cluster.run_admin("cluster", "status", expected_status=None).returncode == 0,
               "a healthy cluster")
    cluster.produce_lines("events", ["last"])
    assert cluster.consume_lines("events") == [*LINES, "last"]
    cluster.wait_until_recovered()
    cluster.verify_replicas()
