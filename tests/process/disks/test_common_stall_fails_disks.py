"""The time for which all disks of a node stall does not count toward disk_failure_timeout."""

import time

import pytest

from harness.faults.loop_disk import DISK_SIZE
from harness.faults.node_client import make_batch
from harness.scenarios.stalled_groups import wait_for_append
from harness.scenarios.two_disks import create_topic_on_node_1, run_two_disk_cluster

pytestmark = pytest.mark.bug(474)

FAILURE_TIMEOUT_SECONDS = 8
PARTITION_COUNT = 4


def test_disk_that_resumes_last_does_not_fail(tmp_path, connect_client):
    with run_two_disk_cluster(
            tmp_path, DISK_SIZE,
            disk_failure_timeout=f"{FAILURE_TIMEOUT_SECONDS}s") as (cluster, disks):
        create_topic_on_node_1(cluster, PARTITION_COUNT)
        assert len({replica["data_directory"]
                    for replica in cluster.list_replicas(1, "events")}) == len(disks)
        for partition in range(PARTITION_COUNT):
            wait_for_append(cluster, 1, "events", partition=partition)
        clients = [connect_client(cluster, 1) for _ in range(PARTITION_COUNT)]
        with disks[0].block_writes():
            with disks[1].block_writes():
                for partition, client in enumerate(clients):
                    client.send_batch(make_batch([b"value"]), "events", partition)
                time.sleep(FAILURE_TIMEOUT_SECONDS + 2)
            time.sleep(0.3)
        assert "event=disk_failed" not in cluster.read_log(1)
        for partition in range(PARTITION_COUNT):
            wait_for_append(cluster, 1, "events", partition=partition)


def test_idle_disk_does_not_count_as_working(tmp_path, connect_client):
    with run_two_disk_cluster(
            tmp_path, DISK_SIZE,
            disk_failure_timeout=f"{FAILURE_TIMEOUT_SECONDS}s") as (cluster, disks):
        create_topic_on_node_1(cluster, PARTITION_COUNT)
        control_replica, = cluster.list_replicas(1, "__control")
        partition = next(replica["partition"] for replica in cluster.list_replicas(1, "events")
                         if replica["data_directory"] == control_replica["data_directory"])
        wait_for_append(cluster, 1, "events", partition=partition)
        client = connect_client(cluster, 1)
        with disks[0].block_writes(), disks[1].block_writes():
            client.send_batch(make_batch([b"value"]), "events", partition)
            time.sleep(FAILURE_TIMEOUT_SECONDS + 2)
        assert "event=disk_failed" not in cluster.read_log(1)
        wait_for_append(cluster, 1, "events", partition=partition)
