"""A batch of 10 MiB, which only the WAL of format 5 holds."""

import random
import socket

import confluent_kafka
from kafka.errors import MessageSizeTooLargeError
from kafka.protocol.metadata import MetadataRequest
from kafka.protocol.produce import ProduceRequest
from kafka.record.memory_records import MemoryRecordsBuilder

from harness.commands import VRLOG, run_command
from harness.kafka_requests import read_response, write_request
from harness.releases.release_binaries import PREVIOUS_RELEASE
from harness.releases.release_cluster import TOPIC, ReleaseCluster

# Tests use the small profile, whose limits are lower.
SETTINGS = {"wal_size": "96MiB", "max_request_size": "32MiB"}
LARGE_VALUE = random.Random(1).randbytes((10 << 20) - 100)


def produce_through_backup(cluster, value):
    """Returns the error code."""
    node_id = cluster.list_partitions(TOPIC)[0]["leader"] % 3 + 1
    builder = MemoryRecordsBuilder(2, 0, 0)
    builder.append(None, None, value)
    builder.close()
    request = ProduceRequest[3](None, -1, 60_000, [(TOPIC, [(0, builder.buffer())])])
    with socket.create_connection(("127.0.0.1", cluster.get_kafka_port(node_id)), 60) as connection:
        # It makes the node wait for the latest topic settings.
        write_request(connection, listing := MetadataRequest[1](None))
        read_response(connection, listing)
        write_request(connection, request)
        return read_response(connection, request).topics[0][1][0][1]


def has_values(cluster, expected_values):
    consumer = confluent_kafka.Consumer({"bootstrap.servers": cluster.bootstrap, "group.id": "test",
                                         "enable.auto.commit": False, "check.crcs": True})
    consumer.assign([confluent_kafka.TopicPartition(TOPIC, 0, 0)])
    messages = consumer.consume(len(expected_values), 60)
    consumer.close()
    return [message.value() for message in messages] == expected_values


def test_large_batch_survives_crash_refill_mirror_and_rollback(start_cluster):
    cluster = ReleaseCluster(start_cluster(3, "--binary", PREVIOUS_RELEASE, **SETTINGS), None)
    cluster.change_format("revert", 4, "--format-version=4")
    cluster.create_topic(TOPIC)
    cluster.roll_nodes(VRLOG)
    raise_limit = ["topic", "alter", TOPIC, "--config=max.message.bytes=10MiB"]
    assert "format version 5" in cluster.run_admin(*raise_limit, expected_status=1).stderr
    cluster.change_format("finalize", 5, "--format-version=5")
    cluster.run_admin(*raise_limit)
    values = [LARGE_VALUE, b"small", LARGE_VALUE[::-1]]
    assert [produce_through_backup(cluster, value) for value in values] == [0, 0, 0]
    assert produce_through_backup(cluster, bytes(10 << 20)) == MessageSizeTooLargeError.errno

    cluster.run_dev("kill", 1, 2, 3)
    cluster.start_nodes(1, 2, 3)
    cluster.wipe_node(3)
    cluster.start_nodes(3)
    standby = start_cluster(1, **SETTINGS)
    run_command(VRLOG, "mirror", "--from", cluster.bootstrap, "--bootstrap", standby.bootstrap,
                "--admin", standby.admin, "--topic", TOPIC)
    assert has_values(standby, values)

    assert "max.message.bytes" in cluster.expect_refused_change("revert")
    cluster.run_admin("topic", "alter", TOPIC, "--config=max.message.bytes=8MiB")
    cluster.change_format("revert", 4)
    assert produce_through_backup(cluster, bytes(8_100_000)) == MessageSizeTooLargeError.errno
    cluster.roll_nodes(PREVIOUS_RELEASE)
    cluster.wipe_node(2)
    cluster.start_nodes(2)
    assert has_values(cluster, values)
    cluster.run_admin("cluster", "verify")


def test_limit_that_the_wal_cannot_hold_is_refused(start_cluster):
    result = start_cluster(1).run_admin("topic", "create", TOPIC, "--replicas=1",
                                        "--config=max.message.bytes=10MiB", expected_status=1)
    assert "wal_size" in result.stderr
