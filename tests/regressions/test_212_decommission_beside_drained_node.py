"""A drained node does not hold up the decommission of another while three more have space."""

import pytest


@pytest.mark.parametrize("is_drained", [False, True], ids=["control", "drained"])
def test_sole_replicas_move_to_undrained_nodes(start_fault_cluster, is_drained):
    cluster = start_fault_cluster(5, 25, 1, rack_count=3)
    if is_drained:
        cluster.run_admin("node", "drain", 4)
    cluster.run_admin("node", "decommission", 5, "--timeout=120s")
