"""Acknowledged records that only the WALs of some members hold."""

import struct

from harness.commands import wait_until
from harness.faults import damage

# No checkpoint or scrub moves a record out of the WAL, and a refused append ends soon.
SETTINGS = {"shard_count": 1, "checkpoint_interval": "1d", "scrub_interval": "1d",
            "digest_interval": "1d", "request_hold_timeout": "2s"}
# A sector header can split at most one of the two copies.
MARKER = "acknowledged"
VALUE = MARKER * 2


def append_on_majority(cluster, later_write_count=5):
    """Appends VALUE to "events" while any other member is down. Returns the nodes that have it.

    Writes of another topic follow it, so no boot can take its write for a torn one.
    """
    # The first append reserves offsets, and so puts its entry's ID into the durable record.
    cluster.produce_lines("events", ["first"])
    cluster.create_topic("other", replica_count=len(cluster.node_ids))
    member_ids, = cluster.list_members("events")
    if len(member_ids) > 1:
        cluster.run_dev("kill", member_ids.pop())
    cluster.produce_lines("events", [VALUE])
    for _ in range(later_write_count):
        cluster.produce_lines("other", ["a later write"])
    return member_ids


def find_wal_block(cluster, node_id):
    """Returns the path of the WAL, and the position of the block that holds VALUE."""
    path = cluster.get_data_directory(node_id) / "shard-0/wal"
    return path, path.read_bytes().index(MARKER.encode()) // damage.BLOCK_SIZE * damage.BLOCK_SIZE


def destroy_entry(cluster, node_id):
    """Zeroes the write that holds VALUE, the next block, and their copies."""
    path, position = find_wal_block(cluster, node_id)
    damage.overwrite_bytes(path, position, bytes(2 * damage.BLOCK_SIZE))
    damage.zero_wal_copies(path)


def find_wal_head(path, start):
    """Returns the position of the first block after start that is from an earlier lap."""
    content = path.read_bytes()

    def get_write_position(block_start):
        return struct.unpack_from("<Q", content, block_start + 4)

    return next(end for end in range(start, len(content), damage.BLOCK_SIZE)
                if get_write_position(end) < get_write_position(start))


def wait_for_reason(cluster, node_id, expected_text):
    """Returns once the replica of "events" waits for that reason. Fails if it serves."""
    def has_reason():
        replicas = cluster.call_node(node_id, "node.status").get("replicas", [])
        replica = next((replica for replica in replicas if replica["topic"] == "events"), {})
        assert replica.get("role") not in ("primary", "backup")
        return expected_text in replica.get("wait_reason", "")

    wait_until(has_reason, f"a wait with {expected_text=}")
