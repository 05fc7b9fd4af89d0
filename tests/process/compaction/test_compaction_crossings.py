"""Compaction together with retries and full disks."""

import pytest
from confluent_kafka import Producer

from harness.commands import wait_until
from harness.faults.loop_disk import DISK_SIZE
from harness.faults.node_client import NodeClient
from harness.faults.produce_connection import KAFKA_STORAGE_ERROR, encode_records
from harness.filler import make_filler_bytes
from harness.mirroring import TOPIC, read_records

COMPACTED = {"cleanup.policy": "compact", "max.compaction.lag.ms": 1}


def append_batches(cluster, *records):
    """Appends one batch for each key and value in records."""
    producer = Producer({"bootstrap.servers": cluster.bootstrap})
    for key, value in records:
        producer.produce(TOPIC, value, key)
        assert producer.flush(60) == 0


def list_offsets(cluster):
    return [record[1] for record in read_records(cluster)]


def wait_for_offsets(cluster, expected_offsets):
    wait_until(lambda: list_offsets(cluster) == expected_offsets, f"{expected_offsets=}")


@pytest.mark.bug(4965)
def test_retry_with_new_timestamps_of_a_removed_batch_gets_its_offset(source):
    source.create_topic(TOPIC, 1, 1, COMPACTED)
    with NodeClient(source, 1) as client:
        producer_id = client.allocate_producer_id()
        # KafkaJS encodes each attempt with the current time.
        original, retry = (encode_records([(b"deleted", b"old")], producer_id, 0, timestamp)
                           for timestamp in (1000, 2000))
        wait_until(lambda: client.append_batch(original) == (0, 0), "an acknowledged append")
        append_batches(source, ("deleted", None))
        wait_for_offsets(source, [1])
        result = client.append_batch(retry)
    assert (result, list_offsets(source)) == ((0, 0), [1])


@pytest.mark.bug(4964)
def test_compaction_frees_a_disk_that_its_topic_has_filled(start_fault_cluster, connect_client):
    cluster = start_fault_cluster(
        1, 1, 1, {"cleanup.policy": "compact", "min.compaction.lag.ms": 3_600_000},
        disk_size=DISK_SIZE, min_free_space="128MiB")
    append_batches(cluster, ("other", "value"))
    client = connect_client(cluster, 1)
    batch = encode_records([(b"key", make_filler_bytes(900_000))], -1, -1, 1)
    while (error := client.append_batch(batch)[0]) == 0:
        pass
    assert error == KAFKA_STORAGE_ERROR
    cluster.run_admin("topic", "alter", TOPIC, "--config", "min.compaction.lag.ms=0")
    # Two records remain, and about min_free_space is available.
    wait_until(lambda: "event=compaction_postponed" in cluster.read_log(1)
               or len(list_offsets(cluster)) == 2, "a pass")
    assert len(list_offsets(cluster)) == 2
