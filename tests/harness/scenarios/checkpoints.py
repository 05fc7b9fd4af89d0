"""Waits for checkpoints of events/0."""

from harness.commands import wait_until


def wait_for_checkpoint(cluster, node_id):
    """Returns once node_id has a checkpoint of every acknowledged record. All members must run."""
    def get_replica():
        return cluster.list_replicas(node_id, "events")[0]

    cluster.verify_replicas()
    end_offset = get_replica()["end_offset"]
    wait_until(lambda: get_replica()["checkpoint_end_offset"] >= end_offset,
               f"a checkpoint at {end_offset=}")
