"""Waits for checkpoints of events/0."""

import json

from harness.commands import VRLOG, run_command, wait_until


def wait_for_checkpoint(cluster, node_id):
    """Returns once node_id has a checkpoint of every acknowledged record. All members must run."""
    def has_checkpoint():
        replica = cluster.list_replicas(node_id, "events")[0]
        if replica["checkpoint_op"] >= expected["head_op"]:
            return True
        # An entry without records, such as a digest, causes no further checkpoint.
        dump = run_command(VRLOG, "storage", "dump", replica["data_directory"],
                           expected_status=None)
        return dump.returncode == 0 and any(
            stored["group"] == group and stored["state"]
            and stored["state"]["checkpoint"]["end_offset"] >= expected["end_offset"]
            for shard in json.loads(dump.stdout)["shards"] for stored in shard["replicas"])

    cluster.verify_replicas()
    expected = cluster.list_replicas(node_id, "events")[0]
    group = {"topic": cluster.query_admin("topic", "describe", "events")["topic_id"],
             "partition": expected["partition"]}
    wait_until(has_checkpoint, f"a checkpoint at end_offset={expected['end_offset']}")
