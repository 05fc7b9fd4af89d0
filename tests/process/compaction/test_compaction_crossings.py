"""Compaction together with retries, the mirror and full disks."""

import pytest
from confluent_kafka import Producer
from kafka import TopicPartition

from harness.commands import wait_until
from harness.faults.loop_disk import DISK_SIZE
from harness.faults.node_client import NodeClient
from harness.faults.produce_connection import KAFKA_STORAGE_ERROR, encode_records
from harness.filler import make_filler_bytes
from harness.mirroring import TOPIC, open_consumer, read_records, run_mirror
from harness.symptoms import check_symptom

COMPACTED = {"cleanup.policy": "compact", "max.compaction.lag.ms": 1}


def append_batches(cluster, *records):
    """Appends one batch for each key and value in records."""
    producer = Producer({"bootstrap.servers": cluster.bootstrap})
    for key, value in records:
        producer.produce(TOPIC, value, key)
        assert producer.flush(60) == 0


def list_offsets(cluster):
    return [record[1] for record in read_records(cluster)]


def get_end_offset(cluster):
    with open_consumer(cluster) as consumer:
        return consumer.end_offsets([TopicPartition(TOPIC, 0)]).popitem()[1]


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


@pytest.mark.bug(5963)
@pytest.mark.known_bug(5963)
def test_planned_failover_of_a_log_that_ends_with_a_marker_can_fail_back(start_cluster, target):
    source = start_cluster(1, enable_transactions="true")
    source.create_topic(TOPIC, 1, 1, {"cleanup.policy": "compact"})
    producer = Producer({"bootstrap.servers": source.bootstrap, "transactional.id": "writer"})
    producer.init_transactions(60)
    producer.begin_transaction()
    producer.produce(TOPIC, "first", "a")
    producer.commit_transaction(60)
    wait_until(lambda: get_end_offset(source) == 2, "the marker")
    source.run_admin("topic", "demote", TOPIC)
    run_mirror(source, target)
    target.run_admin("topic", "promote", TOPIC)
    append_batches(target, ("b", "second"), ("c", "third"))
    with check_symptom():
        run_mirror(target, source)
        assert source.consume_lines(TOPIC)[-2:] == ["second", "third"]
