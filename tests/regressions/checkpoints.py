"""Waits for checkpoints of events/0."""

from harness.commands import wait_until


def wait_for_checkpoint(cluster, node_id):
    """Returns once node_id has a checkpoint of every acknowledged record. All members must run."""
    cluster.verify_replicas()
    head_op = cluster.list_replicas(node_id, "events")[0]["head_op"]
    wait_until(lambda: cluster.list_replicas(node_id, "events")[0]["checkpoint_op"] >= head_op,
               f"a checkpoint at {head_op=}")
