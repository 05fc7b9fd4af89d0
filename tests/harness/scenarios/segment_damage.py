"""Damage in the segments of "events" that only a peer can repair."""

import shutil

from harness.faults import damage, node_faults
from harness.filler import make_filler_bytes
from harness.scenarios.checkpoints import wait_for_checkpoint

# No scrub finds the damage before the test does.
OPTIONS = {"partition_count": 1, "config": {"segment.bytes": "256KiB"}, "scrub_interval": "1d"}
# The repair of SLOW_REPAIR_SEGMENT_COUNT segments takes more than 30 s.
SLOW_REPAIR_OPTIONS = OPTIONS | {"transfer_rate": "64KiB", "entry_cache_size": None}
SLOW_REPAIR_SEGMENT_COUNT = 20
LINES_PER_SEGMENT = 200


def fill_segments(cluster, segment_count=6):
    """Returns the appended lines."""
    lines = [make_filler_bytes(500).hex() for _ in range(segment_count * LINES_PER_SEGMENT)]
    for start in range(0, len(lines), LINES_PER_SEGMENT):
        cluster.produce_lines("events", lines[start:start + LINES_PER_SEGMENT])
    cluster.verify_replicas()
    return lines


def list_segments(cluster, node_id):
    return sorted(cluster.get_data_directory(node_id).glob(damage.SEGMENTS))


def damage_segments(cluster, node_id, segment_indexes):
    """Restarts the node, so that it has none of the records in memory."""
    with node_faults.stop_nodes(cluster, [node_id]):
        for index in segment_indexes:
            damage.zero_file(list_segments(cluster, node_id)[index], None)
    cluster.wait_until_recovered()


def remove_all_segments(cluster, node_ids):
    """The nodes find this damage when they boot."""
    for node_id in node_ids:
        wait_for_checkpoint(cluster, node_id)
    with node_faults.stop_nodes(cluster, node_ids):
        for node_id in node_ids:
            shutil.rmtree(list_segments(cluster, node_id)[0].parent)


def is_damaged(cluster, node_id):
    return cluster.list_replicas(node_id, "events")[0]["is_damaged"]
