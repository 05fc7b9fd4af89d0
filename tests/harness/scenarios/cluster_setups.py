"""Clusters that several tests start from. Each function takes the fixture start_fault_cluster."""

from harness.faults.security import USER_NAME
from harness.scenarios.forks import fork_history, wait_for_fork_report
from harness.scenarios.formats import revert_to_format


def start_secure_node(start_fault_cluster):
    """One node with TLS and SASL. The default user of connect_client has every right."""
    cluster = start_fault_cluster(1, 1, 1, is_secure=True)
    cluster.run_admin("user", "grant", USER_NAME, "administer", "describe", "read", "write",
                      "--resource", "cluster", "--prefix", "")
    return cluster


def start_forked_cluster(start_fault_cluster, format_version=None):
    """Node 2's replica of events/0 has stopped at a fork, with test_forks.SHARED and LOST."""
    cluster = start_fault_cluster(partition_count=1, cold_start_quorum="majority",
                                  boot_wait="200ms")
    if format_version:
        revert_to_format(cluster, format_version)
    fork_history(cluster, "stop")
    cluster.start_node(2)
    wait_for_fork_report(cluster)
    cluster.run_admin("cluster", "recover-metadata", node_id=2)
    return cluster


def start_with_separate_control_node(start_fault_cluster):
    """Node 1 is the control group, and nodes 2 to 4 have events/0, in a private network."""
    cluster = start_fault_cluster(4, 1, has_private_network=True)
    cluster.run_admin("cluster", "set-control-nodes", "--control-nodes=1", "--force")
    cluster.run_admin("partition", "move", "events", 0, "--nodes", "2,3,4")
    cluster.wait_until_recovered()
    return cluster
