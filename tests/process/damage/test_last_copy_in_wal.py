"""A replica without its checkpoint archives the WAL records that the primary cannot read."""

import base64
import json

import pytest

from harness.commands import VRLOG, run_command, wait_until
from harness.faults.damage import damage_directory, zero_file
from harness.faults.node_faults import kill_nodes, stop_nodes
from harness.scenarios.segment_damage import OPTIONS, fill_segments, list_segments

pytestmark = pytest.mark.bug(172)


def test_last_copy_in_wal_is_archived(start_fault_cluster):
    cluster = start_fault_cluster(**OPTIONS, checkpoint_interval="1h")
    cluster.produce_lines("events", ["first"])
    cluster.verify_replicas()
    # A clean stop writes the only checkpoint, so the later records stay in the WAL.
    with stop_nodes(cluster, [3]):
        pass
    cluster.wait_until_recovered()
    lines = fill_segments(cluster, 1)
    directory = cluster.get_data_directory(3)
    with kill_nodes(cluster, [3]):
        with stop_nodes(cluster, [1, 2]):
            for path in list_segments(cluster, 1) + list_segments(cluster, 2):
                zero_file(path, None)
        assert damage_directory(directory, "checkpoint_deleted", None)
        damage_directory(directory, "segment_directory_deleted", None)

    def find_archive():
        log = cluster.read_log(3)
        return next((path for path in directory.glob("*/[1-9]*-0.unverified-*")
                     if path.name in log), None)

    dump = run_command(VRLOG, "storage", "dump-archive", wait_until(find_archive, "an archive"))
    values = [base64.b64decode(item["value"]).decode()
              for item in map(json.loads, dump.stdout.splitlines()) if item["type"] == "record"]
    assert values[-len(lines):] == lines
