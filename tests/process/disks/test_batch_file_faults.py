"""Crashes and full disks while the WAL refers to a batch file."""

import contextlib
import random
import resource
import shutil
import time

import pytest
from confluent_kafka import Producer

from harness.commands import run_command, wait_until
from harness.faults import node_faults
from harness.symptoms import check_symptom

DISK_SIZE = 192 << 20
VALUE_SIZE = 900_000
# No timer or offset reservation causes a checkpoint, nor do values below 5/8 of wal_size.
SETTINGS = {"checkpoint_interval": "1h", "digest_interval": "1h", "wal_size": "64MiB",
            "shard_count": 1, "offset_block_size": None}
# An idle batch file causes a checkpoint after this many seconds, at the earliest.
BATCH_FILE_IDLE_TIMEOUT = 5
MAX_ATTEMPT_COUNT = 10


def start_single_node(start_fault_cluster, **options):
    return start_fault_cluster(1, 1, 1, config={"segment.bytes": "1GiB"}, **SETTINGS, **options)


def append_values(cluster, count):
    producer = Producer({"bootstrap.servers": cluster.bootstrap, "enable.idempotence": True})
    errors = []
    for _ in range(count):
        producer.produce("events", random.randbytes(VALUE_SIZE),
                         on_delivery=lambda error, _: errors.append(error))
        assert producer.flush(120) == 0
    assert errors == [None] * count


def list_batch_files(cluster):
    return list(cluster.get_data_directory(1).rglob("batches-*"))


@contextlib.contextmanager
def boot_on_full_disk(cluster):
    """Starts the killed node, and yields once the replay of its entries has found no space."""
    with node_faults.fill_disks(cluster, [1]):
        cluster.start_node(1)
        wait_until(lambda: "event=segment_writes_paused" in cluster.read_log(1), "a paused writer")
        yield


def wait_for_free_space(cluster, min_size):
    wait_until(lambda: shutil.disk_usage(cluster.get_data_directory(1)).free > min_size,
               f"{min_size} available bytes", 12)


@pytest.mark.bug(4950)
@pytest.mark.known_bug(4950)
def test_deletion_frees_a_batch_file_after_a_boot_on_a_full_disk(start_fault_cluster):
    # On a slow machine, the batch file can become idle before the kill.
    for _ in range(MAX_ATTEMPT_COUNT):
        cluster = start_single_node(start_fault_cluster, disk_size=DISK_SIZE)
        append_values(cluster, 40)
        cluster.run_dev("kill", 1)
        if any(path.stat().st_size > 30 * VALUE_SIZE for path in list_batch_files(cluster)):
            break
    with boot_on_full_disk(cluster):
        cluster.run_client("partition", "delete-records", "events", 0, "--before", 39)
        with check_symptom():
            wait_for_free_space(cluster, 16 << 20)


@pytest.mark.bug(4951)
@pytest.mark.known_bug(4951)
def test_lower_retention_frees_a_segment_prefix_while_the_writer_is_paused(start_fault_cluster):
    cluster = start_single_node(start_fault_cluster, disk_size=DISK_SIZE, format_version=7,
                                record_deletion_delay="0s")
    append_values(cluster, 36)
    # The deletion causes a checkpoint, from which the boot writes a second segment.
    cluster.run_client("partition", "delete-records", "events", 0, "--before", 1)
    cluster.wait_until_idle()
    append_values(cluster, 10)
    cluster.run_dev("kill", 1)
    with boot_on_full_disk(cluster):
        # It retains the second segment, and the last values of the first one.
        cluster.run_admin("topic", "alter", "events", "--config", "retention.bytes=10MiB")
        with check_symptom():
            wait_for_free_space(cluster, 16 << 20)


@pytest.mark.bug(1952)
def test_entries_restored_from_the_segment_survive_a_second_crash(start_fault_cluster):
    cluster = start_single_node(start_fault_cluster)
    for _ in range(MAX_ATTEMPT_COUNT):
        append_values(cluster, 12)
        start_time = time.monotonic()
        with node_faults.kill_nodes(cluster, [1]):
            paths = list_batch_files(cluster)
            for path in paths:
                path.unlink()
        cluster.wait_until_recovered()
        cluster.run_dev("kill", 1)
        is_before_checkpoint = time.monotonic() - start_time < BATCH_FILE_IDLE_TIMEOUT
        result = cluster.run_dev("start", 1, expected_status=None)
        with check_symptom():
            assert "lost writes" not in result.stderr
        assert result.returncode == 0, result.stderr
        if paths and is_before_checkpoint:
            break


@pytest.mark.bug(4954)
def test_batch_files_stay_within_the_descriptor_reserve(start_fault_cluster):
    descriptor_limit, partition_count = 256, 24
    cluster = start_fault_cluster(1, partition_count, 1, config={"segment.bytes": "1GiB"},
                                  **{**SETTINGS, "wal_size": "128MiB"})
    cluster.run_dev("stop", 1)
    cluster.run_dev("start", 1, preexec_fn=lambda: resource.setrlimit(
        resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit)))
    cluster.wait_until_recovered()
    producer = Producer({"bootstrap.servers": cluster.bootstrap, "enable.idempotence": True})
    for _ in range(6):
        for partition in range(partition_count):
            producer.produce("events", random.randbytes(VALUE_SIZE), partition=partition)
        assert producer.flush(120) == 0
    descriptors = run_command("ls", "-l", f"/proc/{cluster.get_pid(1)}/fd",
                              expected_status=None).stdout
    assert descriptors.count("/batches-") <= descriptor_limit // 16
