"""An unreadable node record is an I/O error, after which a supervisor starts the node again."""

import pytest

from harness.faults import node_faults
from harness.faults.read_faults import WHOLE_FILE

pytestmark = pytest.mark.bug(238)


def test_unreadable_node_record_is_no_refusal(read_faults, start_fault_cluster):
    cluster = start_fault_cluster(partition_count=1)
    with node_faults.kill_nodes(cluster, [1]):
        with read_faults.fail_reads({"*/node-1/data/node-?": WHOLE_FILE}):
            message = cluster.run_dev("start", 1, expected_status=1).stderr
        assert "Input/output error" in message and "empty the directory" not in message
    cluster.wait_until_recovered()
