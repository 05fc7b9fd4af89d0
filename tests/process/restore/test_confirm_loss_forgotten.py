"""`cluster confirm-loss` rebuilds every replica of a rack that has a control node."""

import pytest

from harness.commands import wait_until

pytestmark = pytest.mark.bug(404)


def test_all_partitions_leave_lost_control_node(start_fault_cluster):
    def has_lost_target():
        return any(3 in partition["target_nodes"] for partition in cluster.list_partitions("many"))

    cluster = start_fault_cluster(4, 1, scrub_interval=None, digest_interval=None,
                                  checkpoint_interval=None)
    assert 3 in cluster.query_admin("cluster", "status")["control_nodes"]
    cluster.call_node(1, "topic.create", name="many", partitions=550, assignments=[[1, 2, 3]] * 550)
    cluster.wait_until_recovered()
    cluster.run_dev("kill", 3)
    wait_until(lambda: "error" not in cluster.call_node(1, "rack.confirm_loss", rack="rack-2"),
               "the confirmation of the loss")
    wait_until(lambda: not has_lost_target(), "new targets of all partitions")
