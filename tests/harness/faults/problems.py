"""Waits for the problems that nodes report."""

from typing import Any

from harness.admin_http import send_request
from harness.commands import wait_until
from harness.faults.cluster import FaultCluster


def wait_for_warning(cluster: FaultCluster, node_id: int, text: str) -> Any:
    """Returns the first cluster status in which a warning about node_id contains text."""
    def get_matching_status() -> Any:
        status = cluster.call_node(1, "cluster.status")
        return status if any(warning.startswith(f"node {node_id}: ") and text in warning
                             for warning in status.get("warnings", [])) else None

    return wait_until(get_matching_status, f"a warning with {text!r}")


def wait_for_outage(cluster: FaultCluster, node_id: int, text: str) -> Any:
    """Like wait_for_warning, for a problem that makes the cluster unhealthy."""
    status = wait_for_warning(cluster, node_id, text)
    assert not status["is_healthy"]
    assert send_request(cluster.get_admin_address(node_id), "GET", "/health/ready")[0] == 503
    assert not cluster.call_node(node_id, "node.status")["is_ready"]
    return status
