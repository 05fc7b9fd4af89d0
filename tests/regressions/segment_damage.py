"""Damage in the segments of "events" that only a peer can repair."""

from faults import damage, node_faults
from harness.filler import make_filler_bytes

# No scrub finds the damage before the test does.
OPTIONS = {"partition_count": 1, "config": {"segment.bytes": "256KiB"}, "scrub_interval": "1d"}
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
