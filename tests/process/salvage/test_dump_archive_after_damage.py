"""`storage dump-archive` continues after a damaged block."""

import base64
import json

import pytest

from harness.commands import VRLOG, run_command
from harness.faults.damage import overwrite_bytes
from harness.scenarios.cluster_setups import start_forked_cluster
from harness.scenarios.forks import LOST, SHARED
from harness.symptoms import check_symptom

pytestmark = pytest.mark.bug(234)


def test_records_after_damaged_block_are_printed(start_fault_cluster):
    cluster = start_forked_cluster(start_fault_cluster)
    cluster.run_admin("node", "resolve-forks", node_id=2)
    cluster.wait_until_recovered()
    [segment_path] = cluster.get_data_directory(2).glob("*/*.fork-*/segments/*.segment")
    overwrite_bytes(segment_path, segment_path.read_bytes().index(SHARED[0].encode()), b"r")
    output = run_command(VRLOG, "storage", "dump-archive", segment_path.parents[1]).stdout
    values = [base64.b64decode(item["value"]).decode()
              for item in map(json.loads, output.splitlines()) if item["type"] == "record"]
    with check_symptom():
        assert values[-len(LOST):] == LOST
