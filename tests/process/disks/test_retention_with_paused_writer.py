"""Retention on a full disk, while the partition's segment writes find no space."""

import random
import shutil

import pytest
from confluent_kafka import Producer

from harness.commands import wait_until
from harness.faults import node_faults
from harness.symptoms import check_symptom

DISK_SIZE = 192 << 20
VALUE_SIZE = 900_000
MIN_FREED_SIZE = 16 << 20
# No timer or offset reservation causes a checkpoint, nor do values below 5/8 of wal_size.
SETTINGS = {"checkpoint_interval": "1h", "digest_interval": "1h", "wal_size": "64MiB",
            "shard_count": 1, "offset_block_size": None, "record_deletion_delay": "0s"}


def append_values(cluster, count):
    producer = Producer({"bootstrap.servers": cluster.bootstrap, "enable.idempotence": True})
    errors = []
    for _ in range(count):
        producer.produce("events", random.randbytes(VALUE_SIZE),
                         on_delivery=lambda error, _: errors.append(error))
        assert producer.flush(120) == 0
    assert errors == [None] * count


@pytest.mark.bug(4951)
def test_lower_retention_frees_a_segment_prefix_while_the_writer_is_paused(start_fault_cluster):
    cluster = start_fault_cluster(1, 1, 1, config={"segment.bytes": "1GiB"}, disk_size=DISK_SIZE,
                                  format_version=7, **SETTINGS)
    append_values(cluster, 36)
    # The deletion causes a checkpoint, from which the boot writes a second segment.
    cluster.run_client("partition", "delete-records", "events", 0, "--before", 1)
    cluster.wait_until_idle()
    append_values(cluster, 10)
    cluster.run_dev("kill", 1)
    with node_faults.fill_disks(cluster, [1]):
        cluster.start_node(1)
        wait_until(lambda: "event=segment_writes_paused" in cluster.read_log(1), "a paused writer")
        # It retains the second segment, and the last values of the first one.
        cluster.run_admin("topic", "alter", "events", "--config", "retention.bytes=10MiB")
        with check_symptom():
            wait_until(
                lambda: shutil.disk_usage(cluster.get_data_directory(1)).free > MIN_FREED_SIZE,
                f"{MIN_FREED_SIZE} available bytes", 12)
