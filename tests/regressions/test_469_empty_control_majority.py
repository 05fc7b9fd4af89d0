"""A control group resumes from one member once its two emptied nodes are confirmed."""

from regressions.test_462_control_group_restored_before_move import (create_later_topic,
                                                                     resume_cluster)


def test_control_group_resumes_with_two_empty_disks(start_fault_cluster):
    cluster = start_fault_cluster(partition_count=1)
    create_later_topic(cluster)
    for node_id in (1, 3):
        cluster.wipe_node(node_id)
    cluster.start_nodes([1, 3])
    resume_cluster(cluster, [1, 3])
