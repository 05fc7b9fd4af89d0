"""A consumer that sends no leader epochs is served at its offset in a recreated topic."""

import contextlib

import pytest

from harness.scenarios.appends import append_values
from harness.scenarios.leader_epochs import fetch_partition
from harness.scenarios.restored_topics import (CommittedOffsetRequest, call_until_accepted,
                                               commit_position)
from harness.symptoms import check_symptom
from kafka import KafkaConsumer, TopicPartition
from kafka.errors import CommitFailedError

pytestmark = pytest.mark.bug(256)

OFFSET_OUT_OF_RANGE = 1


def recreate_topic(cluster):
    cluster.run_admin("topic", "delete", "events")
    cluster.create_topic("events", 1, 1)
    append_values(cluster, 1, [b"first", b"second"])


@pytest.mark.known_bug(256)
def test_kafka_python_skips_no_record(start_fault_cluster, request):
    cluster = start_fault_cluster(1, 1, 1)
    append_values(cluster, 1, [b"old"])
    consumer = KafkaConsumer(bootstrap_servers=cluster.bootstrap, auto_offset_reset="earliest",
                             api_version=(2, 1), consumer_timeout_ms=60_000)
    request.addfinalizer(consumer.close)
    consumer.assign([TopicPartition("events", 0)])
    assert next(consumer).value == b"old"
    recreate_topic(cluster)
    value = next(consumer).value
    with check_symptom():
        assert value == b"first"


@pytest.mark.bug(165)
@pytest.mark.known_bug(165)
def test_late_commit_of_kafka_python_member_skips_no_record(start_fault_cluster, request):
    cluster = start_fault_cluster(1, 1, 1)
    append_values(cluster, 1, [b"old"])
    consumer = KafkaConsumer("events", group_id="billing", bootstrap_servers=cluster.bootstrap,
                             auto_offset_reset="earliest", enable_auto_commit=False,
                             api_version=(2, 1), consumer_timeout_ms=60_000)
    request.addfinalizer(consumer.close)
    assert next(consumer).value == b"old"
    recreate_topic(cluster)
    with contextlib.suppress(CommitFailedError):
        consumer.commit()
    value = next(consumer).value
    with check_symptom():
        assert value == b"first"


@pytest.mark.known_bug(256)
@pytest.mark.parametrize("should_reconnect", [False, True])
def test_position_in_deleted_topic_is_out_of_range(start_fault_cluster, connect_client,
                                                   should_reconnect):
    cluster = start_fault_cluster(1, 1, 1)
    append_values(cluster, 1, [b"old"])
    client = connect_client(cluster, 1)
    assert fetch_partition(client, 0, -1)[0] == 0
    recreate_topic(cluster)
    if should_reconnect:
        client = connect_client(cluster, 1)
    error, _ = fetch_partition(client, 1, -1)
    with check_symptom():
        assert error == OFFSET_OUT_OF_RANGE


@pytest.mark.parametrize("offset", [0, 2])
def test_other_offset_of_new_topic_is_served(start_fault_cluster, connect_client, offset):
    cluster = start_fault_cluster(1, 1, 1)
    append_values(cluster, 1, [b"old"])
    client = connect_client(cluster, 1)
    assert fetch_partition(client, 0, -1)[0] == 0
    cluster.run_admin("topic", "delete", "events")
    cluster.create_topic("events", 1, 1)
    append_values(cluster, 1, [b"new"] * 3)
    assert fetch_partition(client, offset, -1)[0] == 0


@pytest.mark.bug(2901)
@pytest.mark.parametrize("committed_offset", [1, 2])
def test_commit_of_new_topic_is_served_after_a_lagging_read(start_fault_cluster, connect_client,
                                                            committed_offset):
    """The Fetch of the deleted topic returns only the batch at offset 0, out of three."""
    cluster = start_fault_cluster(1, 1, 1)
    for _ in range(3):
        append_values(cluster, 1, [b"x" * 700_000])
    client = connect_client(cluster, 1)
    error, batches = fetch_partition(client, 0, -1)
    assert error == 0 and 700_000 < len(batches) < 1_400_000
    cluster.run_admin("topic", "delete", "events")
    cluster.create_topic("events", 1, 1)
    append_values(cluster, 1, [b"new"] * 3)
    commit_position(client, "events", committed_offset, -1)
    assert fetch_partition(client, committed_offset, -1)[0] == 0


@pytest.mark.bug(2901)
@pytest.mark.parametrize("reset_policy", ["latest", "earliest", "none"])
def test_consumer_continues_at_commit_of_new_topic(start_fault_cluster, connect_client, request,
                                                   reset_policy):
    """The commit equals the consumer's last position in the deleted topic."""
    cluster = start_fault_cluster(1, 1, 1)
    append_values(cluster, 1, [b"old"])
    partition = TopicPartition("events", 0)
    consumer = KafkaConsumer(group_id="billing", bootstrap_servers=cluster.bootstrap,
                             enable_auto_commit=False, api_version=(2, 1),
                             auto_offset_reset=reset_policy, consumer_timeout_ms=20_000)
    request.addfinalizer(consumer.close)
    consumer.assign([partition])
    consumer.seek(partition, 0)
    assert next(consumer).value == b"old"
    consumer.unsubscribe()
    cluster.run_admin("topic", "delete", "events")
    cluster.create_topic("events", 1, 1)
    append_values(cluster, 1, [b"first", b"second", b"third"])
    commit_position(connect_client(cluster, 1), "events", 1, -1)
    consumer.assign([partition])
    assert next(consumer).value == b"second"
    assert consumer.end_offsets([partition]) == {partition: 3}


@pytest.mark.bug(5902)
@pytest.mark.parametrize("has_old_commit", [True, False])
def test_member_that_has_reset_its_position_reads_no_record_twice(start_fault_cluster, request,
                                                                  has_old_commit):
    """The position 3 is beyond the end of the new topic, so the consumer resets it to 0."""
    cluster = start_fault_cluster(1, 1, 1)
    append_values(cluster, 1, [b"old"] * 3)
    consumer = KafkaConsumer("events", group_id="billing", bootstrap_servers=cluster.bootstrap,
                             auto_offset_reset="earliest", enable_auto_commit=False,
                             api_version=(2, 1), consumer_timeout_ms=60_000)
    request.addfinalizer(consumer.close)
    assert [next(consumer).value for _ in range(3)] == [b"old"] * 3
    if has_old_commit:
        consumer.commit()
    cluster.run_admin("topic", "delete", "events")
    cluster.create_topic("events", 1, 1)
    append_values(cluster, 1, [b"first"])
    assert next(consumer).value == b"first"
    consumer.commit()
    append_values(cluster, 1, [b"second"])
    assert next(consumer).value == b"second"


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
    assert epoch >= 0
