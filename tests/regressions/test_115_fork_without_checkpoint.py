"""A control replica with another history stops at the fork, also without its checkpoint."""

import pytest

from faults.damage import damage_directory
from faults.test_forks import fork_history
from harness.commands import wait_until
from harness.symptoms import check_symptom


@pytest.mark.known_bug(115, is_race=True)
def test_forked_control_replica_is_not_refilled(start_fault_cluster):
    def get_settled_replica():
        return next((replica for replica in cluster.list_replicas(2, "__control")
                     if replica["is_forked"] or replica["role"] in ("primary", "backup")
                     and not replica["is_damaged"]), None)

    cluster = start_fault_cluster(partition_count=1, cold_start_quorum="majority",
                                  boot_wait="200ms")
    wait_until(lambda: cluster.list_replicas(2, "__control")[0]["checkpoint_op"], "a checkpoint")
    fork_history(cluster, "stop")
    damage_directory(cluster.get_data_directory(2), "checkpoint_deleted", None)
    cluster.start_node(2)
    replica = wait_until(get_settled_replica, "a fork or a refill")
    with check_symptom():
        assert replica["is_forked"]
