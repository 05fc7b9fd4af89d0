"""Without --force, salvage does not seal a partition whose majority is running and intact."""

import pytest

from harness.faults.node_faults import kill_nodes
from harness.reboot import clear_machine_memory
from harness.scenarios.restored_groups import wait_for_status_text
from harness.scenarios.salvaging import run_salvage
from harness.symptoms import check_symptom

pytestmark = pytest.mark.bug(438)


def test_partition_that_awaits_attestation_is_not_sealed(start_fault_cluster):
    cluster = start_fault_cluster(6, 1, rack_count=3)
    cluster.run_admin("partition", "move", "events", 0, "--nodes", "6,4,5")
    cluster.run_dev("kill", 6)
    cluster.produce_lines("events", ["value"])
    with kill_nodes(cluster, [5]):
        clear_machine_memory(cluster, [5])
    wait_for_status_text(cluster, "attest-disk")
    run_salvage(cluster, cluster)
    is_sealed = cluster.list_partitions("events")[0]["is_sealed"]
    with check_symptom():
        assert not is_sealed
