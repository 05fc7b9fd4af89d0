"""A control group resumes from one member once its two emptied nodes are confirmed."""

import pytest

from harness.commands import wait_until
from harness.scenarios.restored_control_group import create_later_topic, resume_cluster

pytestmark = pytest.mark.bug(469)


def test_control_group_resumes_with_two_empty_disks(start_fault_cluster):
    cluster = start_fault_cluster(partition_count=1)
    create_later_topic(cluster)
    for node_id in (1, 3):
        cluster.wipe_node(node_id)
    cluster.start_nodes([1, 3])
    resume_cluster(cluster, [1, 3])


def test_survivor_lacks_the_metadata_of_another_node(start_fault_cluster):
    """Node 2 is no control node, and alone has the topic "later" in its metadata."""
    cluster = start_fault_cluster(4, 1, rack_count=3)
    cluster.run_admin("cluster", "set-control-nodes", "--control-nodes=1,3,4", "--force")
    wait_until(lambda: not cluster.list_replicas(2, "__control"), "the removal")
    cluster.wait_until_recovered()
    cluster.run_dev("stop", 4)
    create_later_topic(cluster)
    cluster.run_dev("kill", 1, 3)
    for node_id in (1, 3):
        cluster.wipe_node(node_id)
    cluster.start_nodes([1, 3, 4])
    resume_cluster(cluster, [1, 3, 4])
