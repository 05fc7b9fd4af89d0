"""A deleted topic stays restorable while a majority of its replicas has space."""

import time

import pytest

from faults.loop_disk import DISK_SIZE
from faults.node_faults import fill_disks
from faults.test_restored_groups import wait_for_status_text
from harness.commands import wait_until
from harness.filler import make_filler_lines
from harness.symptoms import check_symptom


def undelete_after_full_disks(start_fault_cluster, node_ids):
    cluster = start_fault_cluster(partition_count=1, disk_size=DISK_SIZE)
    cluster.produce_lines("events", make_filler_lines(2000, 1000))
    wait_until(lambda: cluster.list_partitions("events")[0]["stored_bytes"], "the topic's size")
    cluster.run_admin("topic", "delete", "events")
    with fill_disks(cluster, node_ids):
        wait_for_status_text(cluster, "'is_disk_full': True")
        time.sleep(3)
    return cluster.run_admin("topic", "undelete", "events", expected_status=None)


def test_one_full_disk_purges_no_deleted_topic(start_fault_cluster):
    result = undelete_after_full_disks(start_fault_cluster, [3])
    assert result.returncode == 0, result.stderr


@pytest.mark.known_bug(121, is_race=True)
def test_two_full_disks_purge_no_deleted_topic(start_fault_cluster):
    result = undelete_after_full_disks(start_fault_cluster, [2, 3])
    with check_symptom():
        assert result.returncode == 0, result.stderr
