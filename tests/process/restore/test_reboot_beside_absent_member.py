"""A group resumes after a reboot of one member, if another has been absent for some time."""

import pytest

from harness.faults.node_faults import stop_nodes
from harness.reboot import clear_machine_memory
from harness.scenarios.appends import append_values, check_append_succeeds
from harness.scenarios.restores import wait_for_cluster_status

pytestmark = pytest.mark.bug(413)


@pytest.mark.known_bug(413)
def test_reboot_needs_no_attestation(start_fault_cluster):
    cluster = start_fault_cluster(partition_count=1)
    cluster.run_dev("kill", 3)
    wait_for_cluster_status(cluster, live_node_count=2)
    append_values(cluster, 1, [b"value"])
    with stop_nodes(cluster, [2]):
        clear_machine_memory(cluster, [2])
    check_append_succeeds(cluster)
