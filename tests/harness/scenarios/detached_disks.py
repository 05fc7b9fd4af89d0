"""Boots of nodes without their own disks."""

import contextlib


def is_registered(cluster, node_id):
    # A node that learns of its disk's rollback restarts within its process.
    with contextlib.suppress(ConnectionError):
        return cluster.call_node(node_id, "node.status").get("is_registered")
    return False
