"""A running consumer that sends no leader epochs reads a recreated topic from its start."""

import pytest
from kafka import KafkaConsumer, TopicPartition

from harness.symptoms import check_symptom
from regressions.appends import append_values


@pytest.mark.known_bug(256, is_race=True)
def test_kafka_python_skips_no_record(start_fault_cluster, request):
    cluster = start_fault_cluster(1, 1, 1)
    append_values(cluster, 1, [b"old"])
    consumer = KafkaConsumer(bootstrap_servers=cluster.bootstrap, auto_offset_reset="earliest",
                             api_version=(2, 1), consumer_timeout_ms=60_000)
    request.addfinalizer(consumer.close)
    consumer.assign([TopicPartition("events", 0)])
    assert next(consumer).value == b"old"
    cluster.run_admin("topic", "delete", "events")
    cluster.create_topic("events", 1, 1)
    append_values(cluster, 1, [b"first", b"second"])
    with check_symptom():
        assert next(consumer).value == b"first"
