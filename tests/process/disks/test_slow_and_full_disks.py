"""Disks that stall, fail or have no space."""

import contextlib
import os
import shutil
import time

import pytest

from harness.commands import run_command, wait_until
from harness.faults import node_faults
from harness.faults.loop_disk import DISK_SIZE
from harness.faults.network import drop_packets
from harness.faults.problems import wait_for_warning
from harness.faults.produce_connection import KAFKA_STORAGE_ERROR, ProduceConnection, append_record
from harness.faults.workload import Workload
from harness.filler import make_filler_bytes, make_filler_lines


def get_min_free_space(cluster):
    return min(shutil.disk_usage(disk.mount_point).free for disk in cluster.disks.values())


def list_full_nodes(cluster):
    return [node["node_id"] for node in cluster.call_node(1, "cluster.status")["nodes"]
            if node["is_disk_full"]]


@pytest.mark.parametrize("inject_fault", [node_faults.stall_disks, node_faults.slow_disks,
                                          node_faults.fail_disks, node_faults.fill_disks])
def test_majority_serves_while_the_primary_has_a_disk_fault(start_fault_cluster, inject_fault):
    cluster = start_fault_cluster(disk_size=DISK_SIZE)
    with Workload(cluster) as workload:
        primary = cluster.get_primary("events")
        backups = [node_id for node_id in cluster.node_ids if node_id != primary]
        with inject_fault(cluster, [primary]):
            if inject_fault != node_faults.slow_disks:
                wait_until(lambda: cluster.has_primary(backups, "events"), "a failover")
            if inject_fault == node_faults.fail_disks:
                wait_until(lambda: not cluster.is_running(primary), "an exit after EIO")
            for _ in range(10):
                workload.wait_for_progress()
        cluster.wait_until_recovered()
        with inject_fault(cluster, cluster.node_ids):
            time.sleep(2)


def test_full_disks_allow_boot_reads_and_retention(start_fault_cluster):
    cluster = start_fault_cluster(partition_count=1, disk_size=DISK_SIZE)
    lines = make_filler_lines(60_000, 1000)
    cluster.produce_lines("events", lines)

    with node_faults.fill_disks(cluster, cluster.node_ids):
        wait_until(lambda: append_record(cluster, 1) == KAFKA_STORAGE_ERROR, "a refusal")
        with node_faults.kill_nodes(cluster, cluster.node_ids):
            pass
        wait_until(lambda: append_record(cluster, 1) == KAFKA_STORAGE_ERROR, "a refusal after boot")
        assert cluster.consume_lines("events")[:len(lines)] == lines
        wait_until(lambda: list_full_nodes(cluster) == cluster.node_ids, "full disks")
        cluster.run_admin("topic", "alter", "events", "--config", "retention.bytes=1MiB")
        wait_until(lambda: append_record(cluster, 1) == 0, "an append after retention")


@pytest.mark.parametrize("replica_count", [1, 3], ids=["same primary", "handover"])
def test_refused_batch_is_not_overtaken_when_space_returns(start_fault_cluster, replica_count):
    """A node forwards a second batch before the refusal of the first one reaches it."""
    cluster = start_fault_cluster(4, 1, replica_count, disk_size=DISK_SIZE,
                                  has_private_network=True)
    replica_ids = cluster.query_admin("topic", "describe", "events")["partitions"][0]["replicas"]
    forwarder = max(set(cluster.node_ids) - set(replica_ids))
    with contextlib.ExitStack() as cleanup, ProduceConnection(cluster, forwarder) as connection:
        fillers = {node_id: cleanup.enter_context(contextlib.ExitStack())
                   for node_id in replica_ids}
        for node_id, filler in fillers.items():
            filler.enter_context(node_faults.fill_disks(cluster, [node_id]))
        wait_until(lambda: list_full_nodes(cluster) == sorted(replica_ids), "full disks")
        wait_until(lambda: append_record(cluster, forwarder) == KAFKA_STORAGE_ERROR, "a refusal")
        # A refused idempotent batch leaves the connection open, with a route to the primary.
        connection.send_record(b"", b"probe", producer_id=1, sequence=0)
        assert connection.read_result()[0] != 0
        primary = cluster.get_primary("events")
        successor = max(replica_ids, key=lambda node_id: node_id != primary)

        with drop_packets(cluster, [(primary, forwarder)], condition="tcp flags & psh == psh"):
            connection.send_record(b"", b"first")
            time.sleep(0.1)
            for node_id in set(replica_ids) - {primary} | {successor}:
                fillers[node_id].close()
            wait_until(lambda: append_record(cluster, successor) == 0, "free space")
            connection.send_record(b"", b"second")
            time.sleep(0.1)
        first_error, _ = connection.read_result()
        with contextlib.suppress(ConnectionError):
            connection.read_result()
    lines = cluster.consume_lines("events")
    assert "first" in lines or "second" not in lines, f"first_error={first_error}"


@pytest.mark.parametrize("full_node_ids", [[3], [2, 3]], ids=["minority", "majority"])
@pytest.mark.parametrize("command", [["alter", "events", "--config=retention.bytes=1MiB"],
                                     ["delete", "events"]], ids=["retention", "deletion"])
def test_backups_that_the_log_has_filled_get_their_space_back(start_fault_cluster, full_node_ids,
                                                              command):
    """Node 1 has space. A backup that ran out of it could not commit the command."""
    cluster = start_fault_cluster(partition_count=2, disk_size=DISK_SIZE)
    cluster.create_topic("other", 2)
    for node_id in full_node_ids:
        directory = cluster.get_data_directory(node_id)
        run_command("fallocate", "--length", shutil.disk_usage(directory).free - (70 << 20),
                    directory / "filler")
    # Without a refusal, this is twice the free space of the backups.
    for _ in range(140):
        if append_record(cluster, 1, make_filler_bytes(1_000_000)) != 0:
            time.sleep(0.02)
        assert get_min_free_space(cluster) > 1 << 20
    wait_until(lambda: list_full_nodes(cluster) == full_node_ids, "full disks")
    expected_error = 0 if len(full_node_ids) == 1 else KAFKA_STORAGE_ERROR
    wait_until(lambda: append_record(cluster, 1) == expected_error, f"error={expected_error}")
    with node_faults.kill_nodes(cluster, full_node_ids):
        pass
    cluster.run_admin("topic", *command)
    wait_until(lambda: get_min_free_space(cluster) > 48 << 20, "free space")
    cluster.wait_until_recovered()
    cluster.produce_lines("other", ["line"])
    cluster.run_admin("cluster", "verify")


def test_nearly_full_disk_ends_the_delays_before_appends_fail(start_fault_cluster):
    cluster = start_fault_cluster(1, 1, 1, disk_size=DISK_SIZE)
    cluster.create_topic("other", replica_count=1)
    cluster.produce_lines("events", ["line"])
    cluster.run_admin("topic", "delete", "other")
    cluster.run_admin("topic", "alter", "events", "--config=retention.ms=1")
    assert cluster.query_admin("topic", "list", "--deleted")["topics"]
    directory = cluster.get_data_directory(1)
    run_command("fallocate", "--length", shutil.disk_usage(directory).free - (40 << 20),
                directory / "filler")
    assert wait_for_warning(cluster, 1, "nearly full")["is_healthy"]
    wait_until(lambda: not cluster.query_admin("topic", "list", "--deleted")["topics"], "the purge")
    wait_until(lambda: not cluster.consume_lines("events"), "retention")
    assert append_record(cluster, 1) == 0


def test_nothing_is_acknowledged_while_a_majority_of_disks_is_stalled(start_fault_cluster):
    cluster = start_fault_cluster(partition_count=1, disk_size=DISK_SIZE,
                                  request_hold_timeout="500ms")
    for node_id in cluster.node_ids:
        wait_until(lambda: append_record(cluster, node_id) == 0, "an append")
        with node_faults.stall_disks(cluster, list(set(cluster.node_ids) - {node_id})):
            assert append_record(cluster, node_id) != 0


def test_truncated_wal_needs_no_space_after_its_repair(start_fault_cluster):
    """The file ends beyond the range that boot scans."""
    wal_size = 8 << 20
    cluster = start_fault_cluster(partition_count=1, disk_size=DISK_SIZE, wal_size=wal_size)
    paths = sorted(cluster.get_data_directory(1).glob("shard-*/wal"))
    with node_faults.kill_nodes(cluster, [1]):
        for path in paths:
            os.truncate(path, wal_size // 2)
    cluster.wait_until_recovered()
    for path in paths:
        with path.open("rb") as file:
            assert os.lseek(file.fileno(), 0, os.SEEK_HOLE) == wal_size


def test_state_transfer_leaves_space_on_a_disk_that_is_too_small(start_fault_cluster):
    cluster = start_fault_cluster(partition_count=1, disk_size=DISK_SIZE)
    directory = cluster.get_data_directory(3)
    with node_faults.kill_nodes(cluster, [3]):
        run_command("fallocate", "--length", shutil.disk_usage(directory).free - (40 << 20),
                    directory / "filler")
        for _ in range(60):
            wait_until(lambda: append_record(cluster, 1, make_filler_bytes(1_000_000)) == 0,
                       "an append")
    wait_until(lambda: "the disk is full" in cluster.read_log(3), "a refused import")
    assert shutil.disk_usage(directory).free > 1 << 20
    assert "No space left on device" not in cluster.read_log(3)
