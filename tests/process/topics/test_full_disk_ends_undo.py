"""A deleted topic stays restorable while a majority of its replicas has space."""

import json
import re
import time

import pytest

from harness.commands import wait_until
from harness.faults.loop_disk import DISK_SIZE
from harness.faults.node_faults import fill_disks
from harness.filler import make_filler_lines
from harness.scenarios.restored_groups import wait_for_status_text
from harness.scenarios.two_disks import run_two_disk_cluster, set_available_size

pytestmark = pytest.mark.bug(121)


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


def test_nearly_full_disk_purges_only_its_own_topics(tmp_path):
    def list_deleted_names():
        return [topic["name"]
                for topic in cluster.query_admin("topic", "list", "--deleted")["topics"]]

    with run_two_disk_cluster(tmp_path, 128 << 20) as (cluster, disks):
        # An empty replica does not move to the other disk.
        topics_by_disk = {}
        while len(topics_by_disk) < 2:
            name = f"topic-{len(list_deleted_names())}"
            cluster.call_node(1, "topic.create", name=name, replicas=1, assignments=[[1]])
            replica, = wait_until(lambda: cluster.list_replicas(1, name), "the replica")
            topics_by_disk[replica["data_directory"]] = name
            cluster.run_admin("topic", "delete", name)
        purged_name, kept_name = (topics_by_disk[str(disk.mount_point)] for disk in disks)
        set_available_size(disks[0], 20 << 20)
        wait_until(lambda: purged_name not in list_deleted_names(), "the purge")
        cluster.run_admin("topic", "undelete", kept_name)


def test_log_has_the_grants_of_a_deleted_user(start_fault_cluster):
    """The response, which has them too, can be lost."""
    def grant_right(right, **fields):
        assert "error" not in cluster.call_node(1, "user.grant", name="alice", create_user=True,
                                                rights=[right], **fields)

    def list_logged_grants():
        return [json.loads(json.loads(text)) for text in re.findall(
            r'event=grant_removed user="alice" grant=(".*")', cluster.read_log(1))]

    cluster = start_fault_cluster(1, 1, 1)
    grant_right("read", resource="topic", prefix="orders.")
    grant_right("read", resource="group", resource_name='a "b"')
    grant_right("write", resource="topic", resource_name="orders.old", deny=True)
    users = cluster.call_node(1, "user.list")["users"]
    cluster.run_admin("user", "revoke", "alice", "read", "--resource=topic", "--prefix=orders.")
    cluster.run_admin("user", "delete", "alice")
    wait_until(lambda: len(list_logged_grants()) == 3, "the log lines", 10)
    for grant in list_logged_grants():
        grant_right(**grant)
    assert cluster.call_node(1, "user.list")["users"] == users
