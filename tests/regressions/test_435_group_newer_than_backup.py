"""`node confirm-restore` also resumes the groups that were created after the backup."""

import pytest

from faults.test_restored_groups import back_up_nodes
from harness.commands import wait_until
from harness.symptoms import check_symptom
from regressions.restores import confirm_restores, restore_nodes


@pytest.mark.known_bug(435)
def test_topic_newer_than_backup_resumes(start_fault_cluster):
    cluster = start_fault_cluster(partition_count=1)
    backups = back_up_nodes(cluster, [1, 2], "replace")
    cluster.create_topic("later")
    cluster.produce_lines("later", ["kept"])
    cluster.wait_until_recovered()
    restore_nodes(cluster, [1, 2], backups)
    confirm_restores(cluster, [1, 2])
    # The restored nodes learn of the topic only from the resumed control group.
    wait_until(lambda: all(cluster.list_replicas(node_id, "later") for node_id in (1, 2)),
               "replicas of the later topic")
    confirm_restores(cluster, [1, 2])
    with check_symptom():
        assert cluster.consume_lines("later", "--timeout=8s") == ["kept"]
