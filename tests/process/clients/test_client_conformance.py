"""The same scenarios for every supported client library."""

import contextlib
import itertools
import threading

import pytest

from harness.clients.kafka_clients import CLIENTS, CODECS, make_values, wait_for_topic
from harness.commands import wait_until

pytestmark = pytest.mark.parametrize("client", CLIENTS)


def test_reads_what_each_codec_wrote(shared_cluster, topic, client, produce_values, expect_records):
    records = []
    for codec in CODECS[client]:
        records += produce_values(shared_cluster, client, topic, make_values(range(100)), codec)
    expect_records(shared_cluster, client, topic, records)


def test_group_resumes_at_committed_offsets(shared_cluster, topic, client, produce_values,
                                            expect_records):
    for indexes in (range(50), range(50, 100)):
        records = produce_values(shared_cluster, client, topic, make_values(indexes))
        expect_records(shared_cluster, client, topic, records)


def test_members_share_partitions(shared_cluster, topic, client, start_driver, produce_values):
    members = []
    for _ in range(2):
        members.append(start_driver(shared_cluster, client, "consume_records", topic, topic))
        members[-1].wait_for_events("assigned")

    def is_divided():
        records = set(produce_values(shared_cluster, "confluent", topic, make_values(range(26))))
        wait_until(lambda: records <= {*members[0].get_records(), *members[1].get_records()},
                   "all records")
        first, second = ({record[0] for record in records.intersection(member.get_records())}
                         for member in members)
        return len(first) == len(second) == 2

    wait_until(is_divided, "two partitions for each member")


def test_administers_topics_and_groups(shared_cluster, topic, client, start_driver):
    def run_admin(command, *arguments):
        admin = start_driver(shared_cluster, client, command, f"new-{topic}", *arguments)
        assert admin.finish_process() == 0
        return admin.events

    def describe_altered_topic():
        [description] = run_admin("describe_cluster", topic)
        return description["retention"] == "86400000" and description

    consumer = start_driver(shared_cluster, client, "consume_records", topic, topic)
    consumer.wait_for_events("assigned")
    run_admin("create_topic")
    wait_for_topic(shared_cluster, f"new-{topic}", 2)
    run_admin("alter_topic")
    wait_for_topic(shared_cluster, f"new-{topic}", 3)
    description = wait_until(describe_altered_topic, "the new retention")
    assert description["partition_count"] == 3
    assert description["groups"].count(topic) == 1
    assert description["member_count"] == 1
    run_admin("delete_topic")
    wait_for_topic(shared_cluster, f"new-{topic}", 0)


@contextlib.contextmanager
def run_traffic(cluster, client, start_driver):
    """Produces and consumes around the block, and checks what was read against what was sent."""
    def write_values():
        for index in itertools.count():
            if is_stopped.wait(0.01):
                return
            producer.write_lines(make_values([index]))

    cluster.create_topic("traffic", 6)
    consumer = start_driver(cluster, client, "consume_records", "traffic", "traffic")
    consumer.wait_for_events("assigned")
    producer = start_driver(cluster, client, "produce_records", "traffic", "none")
    is_stopped = threading.Event()
    writer = threading.Thread(target=write_values, daemon=True)
    writer.start()
    try:
        consumer.wait_for_events("consumed", 50)
        yield producer, consumer
        # This takes longer than a heartbeat interval, which would reveal a rebalance.
        producer.wait_for_events("acknowledged", len(producer.get_records()) + 400)
    finally:
        is_stopped.set()
    writer.join()
    assert producer.finish_process() == 0
    wait_until(lambda: set(producer.get_records()) <= set(consumer.get_records()),
               "every acknowledged record at its offset", timeout=120)
    for _, records in itertools.groupby(sorted(set(consumer.get_records())), lambda row: row[0]):
        offsets = [offset for _, offset, _ in records]
        assert offsets == list(range(len(offsets)))


def test_failover_loses_no_record(cluster, client, start_driver):
    with run_traffic(cluster, client, start_driver) as (producer, consumer):
        for node_id in cluster.node_ids:
            cluster.run_dev("kill", node_id)
            producer.wait_for_events("acknowledged", len(producer.get_records()) + 100)
            cluster.run_dev("start", node_id)
            producer.wait_for_events("acknowledged", len(producer.get_records()) + 100)
    if client.endswith("-idempotent"):
        assert producer.get_events("failed") == []
        assert set(consumer.get_records()) == set(producer.get_records())


def test_roll_causes_no_error_or_rebalance(cluster, client, start_driver, second_binary):
    with run_traffic(cluster, client, start_driver) as (producer, consumer):
        assignment_count = len(consumer.get_events("assigned"))
        cluster.run_dev("roll", "--binary", second_binary)
    assert producer.get_events("failed") + consumer.get_events("failed") == []
    assert len(consumer.get_events("assigned")) == assignment_count
    assert sorted(consumer.get_records()) == sorted(producer.get_records())
