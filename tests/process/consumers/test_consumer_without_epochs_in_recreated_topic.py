"""A running consumer that sends no leader epochs reads a recreated topic from its start."""

import pytest

from harness.scenarios.appends import append_values
from harness.scenarios.restored_topics import (CommittedOffsetRequest, call_until_accepted,
                                               commit_position)
from harness.symptoms import check_symptom
from kafka import KafkaConsumer, TopicPartition

pytestmark = pytest.mark.bug(256)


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


@pytest.mark.known_bug(256)
def test_reset_commits_a_leader_epoch(start_fault_cluster, connect_client):
    """Without one, librdkafka does not validate the position after a recreation."""
    cluster = start_fault_cluster(1, 1, 1)
    append_values(cluster, 1, [b"old"])
    client = connect_client(cluster, 1)
    commit_position(client, "events", 0, -1)
    cluster.run_client("group", "reset", "billing", "--topic", "events", "--to", "latest")
    request = CommittedOffsetRequest("billing", [("events", [0])])
    _, offset, epoch, _, _ = call_until_accepted(client, request, -1)
    assert offset == 1
    with check_symptom():
        assert epoch >= 0
