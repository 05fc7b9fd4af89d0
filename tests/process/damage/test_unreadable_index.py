"""A temporary read error in an index file loses no intact record behind damage."""

import pytest

from harness.faults import damage
from harness.faults.node_faults import stop_nodes
from harness.filler import make_filler_bytes
from harness.scenarios.appends import append_values
from harness.scenarios.checkpoints import wait_for_checkpoint
from harness.scenarios.formats import revert_to_format

pytestmark = pytest.mark.bug(155)


def test_unreadable_index_is_not_overwritten(read_faults, start_fault_cluster):
    cluster = start_fault_cluster(1, 1, 1, config={"segment.bytes": "64MiB"}, scrub_interval="1d")
    for format_version in (6, 5):
        revert_to_format(cluster, format_version)
    lines = [make_filler_bytes(5000).hex() for _ in range(100)]
    for line in lines:
        append_values(cluster, 1, [line.encode()])
    wait_for_checkpoint(cluster, 1)
    directory = cluster.get_data_directory(1)
    with stop_nodes(cluster, [1]):
        [path] = directory.glob(damage.SEGMENTS)
        damage.overwrite_bytes(path, path.read_bytes().index(lines[30].encode()), b"?")
    cluster.produce_lines("events", ["later"])
    with read_faults.fail_reads({f"{directory}/*.index": range(1 << 40)}):
        cluster.run_client("consume", "events", "--timeout=2s", "--from", 30, expected_status=1)
    assert cluster.consume_lines("events", "--from", 50, "--timeout=20s") == [*lines[50:], "later"]
