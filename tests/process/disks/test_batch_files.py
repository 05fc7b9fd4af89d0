"""Large entries are written once, and survive power loss, damage and a revert."""

import random
import zlib

from confluent_kafka import Consumer, Producer, TopicPartition

from harness.admin_http import read_metrics
from harness.commands import wait_until
from harness.faults import node_faults
from harness.faults.loop_disk import DISK_SIZE
from harness.releases.release_binaries import PREVIOUS_FORMAT, PREVIOUS_RELEASE

VALUE_SIZE = 500_000
# The tenth value of that size starts a batch file.
VALUE_COUNT = 14
# No checkpoint covers the values, and the ring has room for those that precede the batch file.
SETTINGS = {"checkpoint_interval": "1h", "wal_size": "32MiB", "shard_count": 1}


def append_values(cluster, count=VALUE_COUNT):
    producer = Producer({"bootstrap.servers": cluster.bootstrap, "enable.idempotence": True})
    values = [random.randbytes(VALUE_SIZE) for _ in range(count)]
    errors = []
    for value in values:
        producer.produce("events", value, on_delivery=lambda error, _: errors.append(error))
        assert producer.flush(120) == 0
    assert errors == [None] * count
    return values


def check_values(cluster, values):
    consumer = Consumer({"bootstrap.servers": cluster.bootstrap, "group.id": "unused",
                         "enable.auto.commit": False})
    consumer.assign([TopicPartition("events", 0, 0)])
    checksums = []

    def read_more_values():
        checksums.extend(zlib.crc32(message.value()) for message in consumer.consume(100, 0.1)
                         if not message.error())
        return len(checksums) >= len(values)

    wait_until(read_more_values, f"{len(values)} values")
    consumer.close()
    assert checksums == list(map(zlib.crc32, values))
    cluster.run_admin("cluster", "verify")


def list_batch_files(cluster, node_id):
    return list(cluster.get_data_directory(node_id).rglob("batches-*"))


def find_node_with_batch_file(cluster):
    sizes = {node_id: read_metrics(cluster.get_admin_address(node_id))
             ["vrlog_batch_file_written_bytes_total"] for node_id in cluster.node_ids}
    assert max(sizes.values()) > 0
    return max(sizes, key=sizes.get)


def test_acknowledged_values_survive_power_losses(start_fault_cluster):
    cluster = start_fault_cluster(partition_count=1, disk_size=DISK_SIZE,
                                  config={"segment.bytes": "1GiB"}, **SETTINGS)
    values = []
    for _ in range(2):
        values += append_values(cluster)
        find_node_with_batch_file(cluster)
        with node_faults.cut_power(cluster, cluster.node_ids):
            pass
    check_values(cluster, values)


def test_peers_repair_a_damaged_batch_file(start_cluster):
    cluster = start_cluster(**SETTINGS)
    cluster.create_topic("events")
    values = append_values(cluster)
    node_id = find_node_with_batch_file(cluster)
    cluster.run_dev("kill", node_id)
    # On a slow machine, a checkpoint has already left only the name of the segment.
    paths = list_batch_files(cluster, node_id) or sorted(
        cluster.get_data_directory(node_id).rglob("*.3.segment"))
    with paths[-1].open("r+b") as file:
        file.write(bytes(VALUE_SIZE // 2))
    cluster.run_dev("start", node_id)
    wait_until(lambda: cluster.run_admin("cluster", "verify", expected_status=None).returncode == 0,
               "the repair")
    check_values(cluster, values)


def test_previous_release_serves_the_values_after_a_revert(start_cluster):
    cluster = start_cluster(**SETTINGS)
    cluster.create_topic("events")
    values = append_values(cluster)
    find_node_with_batch_file(cluster)
    cluster.run_admin("upgrade", "revert", "--format-version", PREVIOUS_FORMAT, "--timeout=2m")
    values += append_values(cluster)
    cluster.run_dev("roll", "--binary", PREVIOUS_RELEASE)
    assert not any(list_batch_files(cluster, node_id) for node_id in cluster.node_ids)
    check_values(cluster, values)
