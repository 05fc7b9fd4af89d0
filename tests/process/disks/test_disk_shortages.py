"""File systems that refuse writes for other reasons than a lack of free bytes."""

import itertools
import resource

import pytest

from harness.commands import run_command, wait_until
from harness.faults import node_faults
from harness.faults.loop_disk import DISK_SIZE, EXT4
from harness.faults.problems import wait_for_outage
from harness.faults.produce_connection import KAFKA_STORAGE_ERROR, ProduceConnection, append_record
from harness.filler import make_filler_bytes, make_filler_lines

# The smallest size that mkfs.xfs accepts.
COPY_ON_WRITE_DISK_SIZE = 300 << 20
LINES = make_filler_lines(4000, 1000)


def use_all_inodes(directory):
    with pytest.raises(OSError, match="No space left"):
        directory.mkdir(exist_ok=True)
        for index in itertools.count():
            (directory / str(index)).touch()


def use_all_bytes(path):
    with path.open("ab", buffering=0) as file:
        for size in (1 << 20, 4096):
            with pytest.raises(OSError, match="No space left"):
                while True:
                    file.write(bytes(size))
            run_command("sync", "--file-system", path)


def wait_for_released_reserves(cluster):
    wait_until(lambda: all(cluster.read_log(node_id).count("event=disk_full") >= 2
                           for node_id in cluster.node_ids), "two full shards on each node")


def wait_for_append(cluster, expected_error):
    wait_until(lambda: append_record(cluster, 1) == expected_error, f"error={expected_error}")


def test_disks_without_inodes_allow_boot_reads_and_deletion(start_fault_cluster):
    def use_inodes_of_all_nodes():
        for node_id in cluster.node_ids:
            use_all_inodes(cluster.get_data_directory(node_id) / "filler")

    cluster = start_fault_cluster(partition_count=1, disk_size=DISK_SIZE,
                                  mkfs_command=(*EXT4, "-N1024"))
    cluster.create_topic("obsolete", 200)
    cluster.produce_lines("events", LINES)
    cluster.wait_until_recovered()
    use_inodes_of_all_nodes()
    for node_id in cluster.node_ids:
        status = wait_for_outage(cluster, node_id, "inodes")
    assert status["unavailable_group_count"] == 201
    wait_for_append(cluster, KAFKA_STORAGE_ERROR)

    wait_for_released_reserves(cluster)
    # This takes the released reserves too, so the next replicas get no directories.
    use_inodes_of_all_nodes()
    cluster.run_admin("topic", "create", "late", "--partitions=4", "--timeout=1s",
                      expected_status=1)
    with node_faults.kill_nodes(cluster, cluster.node_ids):
        use_inodes_of_all_nodes()
    assert cluster.consume_lines("events")[:len(LINES)] == LINES
    cluster.run_admin("topic", "delete", "obsolete")
    wait_for_append(cluster, 0)
    cluster.produce_lines("late", LINES)
    cluster.wait_until_recovered()
    cluster.verify_replicas()


@pytest.mark.parametrize("file_system, has_backup", [("btrfs", False), ("xfs", True)])
def test_full_copy_on_write_disk_allows_boot(start_fault_cluster, file_system, has_backup):
    cluster = start_fault_cluster(1, 1, 1, disk_size=COPY_ON_WRITE_DISK_SIZE,
                                  mkfs_command=(f"mkfs.{file_system}", "-q"))
    cluster.produce_lines("events", LINES)
    directory = cluster.get_data_directory(1)
    if has_backup:
        paths = list(directory.iterdir())
        (directory / "backup").mkdir()
        with node_faults.pause_nodes(cluster, [1]):
            run_command("cp", "-a", "--reflink=always", *paths, directory / "backup")
    process_id = cluster.get_pid(1)
    with node_faults.pause_nodes(cluster, [1]):
        use_all_bytes(directory / "filler")
    wait_for_append(cluster, KAFKA_STORAGE_ERROR)
    cluster.run_admin("topic", "alter", "events", "--config=segment.bytes=2MiB")
    wait_for_outage(cluster, 1, "its disk is full")
    assert cluster.is_running(1) and cluster.get_pid(1) == process_id
    with node_faults.kill_nodes(cluster, [1]):
        pass
    assert cluster.consume_lines("events")[:len(LINES)] == LINES
    (directory / "filler").unlink()
    wait_for_append(cluster, 0)


def test_overwrites_of_shared_blocks_wait_for_space(start_fault_cluster):
    def share_blocks(name):
        paths = [*directory.glob("shard-*"), *directory.glob("node-*")]
        (directory / name).mkdir()
        run_command("cp", "-a", "--reflink=always", *paths, directory / name)

    cluster = start_fault_cluster(1, 1, 1, disk_size=COPY_ON_WRITE_DISK_SIZE,
                                  mkfs_command=("mkfs.xfs", "-q"))
    cluster.produce_lines("events", LINES)
    directory = cluster.get_data_directory(1)
    with node_faults.pause_nodes(cluster, [1]):
        use_all_bytes(directory / "filler")
    wait_for_released_reserves(cluster)
    for path in directory.glob("shard-*/reserve"):
        path.write_bytes(b"")
    with node_faults.pause_nodes(cluster, [1]):
        share_blocks("backup")
        use_all_bytes(directory / "small-filler")
    cluster.run_admin("topic", "alter", "events", "--config=segment.bytes=2MiB", "--timeout=1s",
                      expected_status=1)
    wait_for_outage(cluster, 1, "a disk write has not completed")
    (directory / "small-filler").unlink()
    cluster.run_admin("topic", "alter", "events", "--config=segment.bytes=3MiB")

    with node_faults.kill_nodes(cluster, [1]):
        share_blocks("second-backup")
        use_all_bytes(directory / "small-filler")
        assert "copy-on-write" in cluster.run_dev("start", 1, expected_status=78).stderr
        (directory / "filler").unlink()
    assert cluster.consume_lines("events") == LINES


def test_file_size_limit_counts_as_a_full_disk(start_fault_cluster):
    cluster = start_fault_cluster(1, 1, 1, {"segment.bytes": "1GiB"}, wal_size="2MiB")
    resource.prlimit(cluster.get_pid(1), resource.RLIMIT_FSIZE, (3 << 20, resource.RLIM_INFINITY))
    errors = []
    wait_until(lambda: errors.append(append_record(cluster, 1, make_filler_bytes(200_000)))
               or errors[-1], "a refusal")
    assert errors[-1] == KAFKA_STORAGE_ERROR
    wait_for_outage(cluster, 1, "File too large")
    resource.prlimit(cluster.get_pid(1), resource.RLIMIT_FSIZE, (resource.RLIM_INFINITY,) * 2)
    cluster.wait_until_recovered()
    assert len(cluster.consume_lines("events")) == errors.count(0)


def test_stalled_disk_of_a_sole_replica_is_reported(start_fault_cluster):
    cluster = start_fault_cluster(3, 1, 1, disk_size=DISK_SIZE)
    primary = cluster.get_primary("events")
    with node_faults.stall_disks(cluster, [primary]), ProduceConnection(cluster, 1) as connection:
        connection.send_record(b"", b"value")
        status = wait_for_outage(cluster, primary, "a disk write has not completed")
        assert status["unavailable_group_count"] >= 1
    cluster.wait_until_recovered()


def test_read_only_file_system_is_refused(start_fault_cluster):
    cluster = start_fault_cluster(1, 1, 1, disk_size=DISK_SIZE)
    cluster.produce_lines("events", ["a"])
    with node_faults.stop_nodes(cluster, [1]):
        run_command("mount", "-o", "remount,bind,ro", cluster.disks[1].mount_point)
        assert "Read-only file system" in cluster.run_dev("start", 1, expected_status=78).stderr
        run_command("mount", "-o", "remount,bind,rw", cluster.disks[1].mount_point)
    assert cluster.consume_lines("events") == ["a"]


def test_deletion_frees_a_disk_whose_released_reserves_were_taken(start_fault_cluster):
    cluster = start_fault_cluster(1, 1, 1, disk_size=DISK_SIZE)
    cluster.create_topic("obsolete", replica_count=1)
    cluster.produce_lines("obsolete", LINES * 10)
    for _ in range(2):
        use_all_bytes(cluster.get_data_directory(1) / "filler")
        wait_for_released_reserves(cluster)
    cluster.run_admin("topic", "delete", "obsolete")
    wait_for_append(cluster, 0)
