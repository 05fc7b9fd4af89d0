"""Waits for the leadership to settle."""

from harness.commands import wait_until


def wait_for_preferred_primary(cluster):
    """Returns the primary of the first partition of "events", once it is the preferred one."""
    wait_until(lambda: all(node["primary_count"] == node["preferred_primary_count"]
                           for node in cluster.call_node(1, "cluster.status")["nodes"]),
               "the preferred primaries")
    return cluster.get_primary("events")
