"""Protocol features that one client is enough to show."""

import contextlib
import itertools
import socket
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from confluent_kafka import Consumer, KafkaError, KafkaException, Producer, TopicPartition
from confluent_kafka.admin import AdminClient, NewTopic
from kafka.protocol.commit import GroupCoordinatorRequest, OffsetCommitRequest

import kafka
from harness.clients.kafka_clients import ALL_CODECS, make_values, wait_for_topic
from harness.commands import SOURCE_DIRECTORY, run_command, wait_until
from harness.kafka_requests import read_response, write_request


def run_kcat(cluster, topic, *arguments, **options):
    return run_command("kcat", "-b", cluster.bootstrap, "-t", topic, *arguments, **options)


def get_error_code(action):
    with pytest.raises(KafkaException) as raised:
        action()
    return raised.value.args[0].code()


def create_consumer(cluster, group):
    return Consumer({"bootstrap.servers": cluster.bootstrap, "group.id": group})


def test_kcat_produces_each_codec_and_consumes(shared_cluster, topic):
    values = make_values(range(200))
    for codec in ALL_CODECS:
        run_kcat(shared_cluster, topic, "-P", "-p", 0, "-X", f"compression.codec={codec}",
                 input_text="\n".join(values))
    expected_values = values * len(ALL_CODECS)
    assert run_kcat(shared_cluster, topic, "-C", "-e").stdout.split() == expected_values
    assert run_command("kcat", "-b", shared_cluster.bootstrap, "-o", "beginning", "-e",
                       "-G", topic, topic).stdout.split() == expected_values


def test_delete_records_inside_a_batch(shared_cluster, topic, start_driver):
    shared_cluster.produce_lines(topic, ["a", "b", "c"], "--partition=0")
    driver = start_driver(shared_cluster, "kafkajs", "delete_records", topic, "2")
    assert driver.finish_process() == 0
    assert run_kcat(shared_cluster, topic, "-C", "-e").stdout.split() == ["c"]


def test_preserves_keys_headers_nulls_and_timestamps(shared_cluster, topic):
    records = [(b"key", None, [("name", b"\x00\xff"), ("name", None)], 3000),
               (None, b"", None, 1000),
               (b"", bytes(range(256)), [("empty", b"")], 5000)]
    producer = Producer({"bootstrap.servers": shared_cluster.bootstrap})
    for key, value, headers, timestamp in records:
        producer.produce(topic, value, key, partition=0, timestamp=timestamp, headers=headers)
    assert producer.flush(60) == 0

    consumer = create_consumer(shared_cluster, topic)
    consumer.assign([TopicPartition(topic, 0, 0)])
    assert [(message.key(), message.value(), message.headers(), message.timestamp()[1])
            for message in consumer.consume(3, 60)] == records
    for timestamp, expected_offset in [(500, 0), (3001, 2), (5001, -1)]:
        [result] = consumer.offsets_for_times([TopicPartition(topic, 0, timestamp)], 60)
        assert result.offset == expected_offset
    consumer.close()


def test_log_append_time_replaces_client_timestamp(shared_cluster):
    shared_cluster.create_topic("stamped", 3, config={"message.timestamp.type": "LogAppendTime"})
    start_time_ms = int(time.time() * 1000)
    producer = kafka.KafkaProducer(bootstrap_servers=shared_cluster.bootstrap)
    result = producer.send("stamped", b"value", timestamp_ms=1000).get(60)
    producer.close()
    assert result.timestamp >= start_time_ms
    output = run_kcat(shared_cluster, "stamped", "-C", "-e", "-f", "%T").stdout
    assert int(output) == result.timestamp


def test_static_member_restarts_without_rebalance(shared_cluster, topic, start_driver,
                                                  produce_values):
    def start_member(instance_id):
        member = start_driver(shared_cluster, "confluent", "consume_records", topic, topic,
                              config={"group.instance.id": instance_id})
        member.wait_for_events("assigned")
        return member

    first = start_member("first")
    second = start_member("second")
    first.kill_process()
    restarted = start_member("first")
    produce_values(shared_cluster, "confluent", topic, make_values(range(26)))
    restarted.wait_for_events("consumed")
    second.wait_for_events("consumed")
    assert len(second.get_events("assigned")) == 1


def test_committed_offset_survives_crash_of_all_nodes(cluster):
    cluster.create_topic("trucks", 3)
    for offset in (11, 22):
        consumer = create_consumer(cluster, "group")
        consumer.commit(offsets=[TopicPartition("trucks", 0, offset)], asynchronous=False)
        cluster.run_dev("kill", *cluster.node_ids)
        cluster.run_dev("start", *cluster.node_ids)
        assert consumer.committed([TopicPartition("trucks", 0)], 60)[0].offset == offset
        consumer.close()


def crash_each_node(cluster):
    for node_id in cluster.node_ids:
        cluster.run_dev("kill", node_id)
        time.sleep(0.5)
        cluster.run_dev("start", node_id)
        cluster.wait_until_healthy()


@pytest.fixture(params=["failover", "roll"])
def restart_nodes(request, cluster, second_binary):
    """Restarts each node in the background, and yields 1, 2, ... until that has finished."""
    def restart():
        with ThreadPoolExecutor() as executor:
            future = (executor.submit(crash_each_node, cluster) if request.param == "failover"
                      else executor.submit(cluster.run_dev, "roll", "--binary", second_binary))
            for index in itertools.count(1):
                yield index
                if future.done():
                    return future.result()
                time.sleep(0.002)

    cluster.create_topic("trucks", 3)
    return restart


def test_commits_stay_current_through_restarts(cluster, restart_nodes):
    consumer = kafka.KafkaConsumer(bootstrap_servers=cluster.bootstrap, group_id="group",
                                   enable_auto_commit=False)
    partition = kafka.TopicPartition("trucks", 0)
    assert consumer.committed(partition) is None
    for offset in restart_nodes():
        consumer.commit({partition: kafka.OffsetAndMetadata(offset, "")})
        assert consumer.committed(partition) == offset
    consumer.close()


@pytest.mark.parametrize("restart_nodes", ["roll"], indirect=True)
def test_competing_commits_get_no_error_during_roll(cluster, restart_nodes):
    """Stock clients would hide a retriable error, so this uses their protocol classes."""
    consumer = create_consumer(cluster, "group")
    consumer.commit(offsets=[TopicPartition("trucks", 0, 0)], asynchronous=False)
    consumer.close()
    wait_for_topic(cluster, "trucks", 3)
    with contextlib.ExitStack() as cleanup:
        connections = [cleanup.enter_context(socket.create_connection(("127.0.0.1", port), 60))
                       for port in map(cluster.get_kafka_port, cluster.node_ids)]

        def call_all_nodes(request):
            for connection in connections:
                write_request(connection, request)
            return [read_response(connection, request) for connection in connections]

        call_all_nodes(GroupCoordinatorRequest[0]("group"))
        for offset in restart_nodes():
            request = OffsetCommitRequest[2]("group", -1, "", -1, [("trucks", [(0, offset, "")])])
            for response in call_all_nodes(request):
                assert response.topics == [("trucks", [(0, 0)])]


def test_kcat_produces_and_consumes_through_restarts(cluster, restart_nodes, tmp_path):
    # Without -E, kcat exits once it has lost the connection to every broker at some time.
    def start_kcat(*arguments, **options):
        process = cleanup.enter_context(subprocess.Popen(
            ["kcat", "-E", "-b", cluster.bootstrap, *arguments], text=True, **options))
        cleanup.callback(process.kill)
        return process

    output_path = tmp_path / "consumed"
    values = set()
    with contextlib.ExitStack() as cleanup, output_path.open("w") as output:
        start_kcat("-u", "-o", "beginning", "-G", "group", "trucks", stdout=output)
        producer = start_kcat("-P", "-t", "trucks", stdin=subprocess.PIPE)
        for index in restart_nodes():
            [value] = make_values([index])
            values.add(value)
            print(value, file=producer.stdin, flush=True)
        producer.stdin.close()
        assert producer.wait(120) == 0
        wait_until(lambda: set(output_path.read_text().split()) == values, "all values", 120)


def test_recreated_topic_has_no_records_or_offsets(shared_cluster, topic):
    run_kcat(shared_cluster, topic, "-P", "-p", 0, input_text="old")
    consumer = create_consumer(shared_cluster, topic)
    consumer.commit(offsets=[TopicPartition(topic, 0, 1)], asynchronous=False)
    admin = AdminClient({"bootstrap.servers": shared_cluster.bootstrap})
    admin.delete_topics([topic])[topic].result()
    admin.create_topics([NewTopic(topic, 1, 3)])[topic].result()
    wait_for_topic(shared_cluster, topic, 1)

    run_kcat(shared_cluster, topic, "-P", input_text="new")
    assert run_kcat(shared_cluster, topic, "-C", "-e", "-f", "%o %s").stdout == "0 new"
    assert consumer.committed([TopicPartition(topic, 0)], 60)[0].offset < 0
    consumer.close()


def test_describes_cluster_and_default_retention(shared_cluster, topic):
    wait_for_topic(shared_cluster, topic, 4)
    admin = kafka.KafkaAdminClient(bootstrap_servers=shared_cluster.bootstrap)
    description = admin.describe_cluster()
    assert description["cluster_id"] and description["controller_id"] in shared_cluster.node_ids
    assert {broker["node_id"]: broker["port"] for broker in description["brokers"]} == {
        node_id: shared_cluster.get_kafka_port(node_id) for node_id in shared_cluster.node_ids}
    resource = kafka.admin.ConfigResource("topic", topic, {"retention.ms": None})
    *_, [config] = admin.describe_configs([resource])[0].resources[0]
    assert int(config[1]) == 30 * 86_400_000
    admin.close()


def test_deletes_group_with_its_offsets(shared_cluster, topic):
    consumer = create_consumer(shared_cluster, topic)
    consumer.commit(offsets=[TopicPartition(topic, 0, 1)], asynchronous=False)
    consumer.close()
    admin = kafka.KafkaAdminClient(bootstrap_servers=shared_cluster.bootstrap)
    assert len(admin.list_consumer_group_offsets(topic)) == 1
    assert admin.delete_consumer_groups([topic]) == [(topic, kafka.errors.NoError)]
    assert admin.list_consumer_group_offsets(topic) == {}
    admin.close()


@pytest.mark.parametrize("new_topic, expected_code", [
    (NewTopic("compacted", 1, 3, config={"cleanup.policy": "compost"}), KafkaError.INVALID_CONFIG),
    (NewTopic("misspelled", 1, 3, config={"retension.ms": "1"}), KafkaError.INVALID_CONFIG),
    (NewTopic("five-replicas", 1, 5), KafkaError.INVALID_REPLICATION_FACTOR),
    (NewTopic("four-replicas", 1, 4), KafkaError.INVALID_REPLICATION_FACTOR),
    (NewTopic("../path", 1, 3), KafkaError.TOPIC_EXCEPTION),
])
def test_refuses_unsupported_topics(shared_cluster, new_topic, expected_code):
    admin = AdminClient({"bootstrap.servers": shared_cluster.bootstrap})
    assert get_error_code(admin.create_topics([new_topic])[new_topic.topic].result) == expected_code


def test_refuses_transactions_if_they_are_disabled(start_cluster):
    cluster = start_cluster(1, enable_transactions="false")
    producer = Producer({"bootstrap.servers": cluster.bootstrap, "transactional.id": "id"})
    assert (get_error_code(lambda: producer.init_transactions(60))
            == KafkaError.TRANSACTIONAL_ID_AUTHORIZATION_FAILED)


def test_refuses_old_message_format(shared_cluster, topic):
    producer = kafka.KafkaProducer(bootstrap_servers=shared_cluster.bootstrap,
                                   api_version=(0, 10, 1))
    with pytest.raises(kafka.errors.UnsupportedVersionError):
        producer.send(topic, b"value").get(60)
    producer.close()


def test_examples(shared_cluster, topic):
    def run_example(name):
        return run_command(sys.executable, SOURCE_DIRECTORY / "examples" / name, "--count", 500,
                           "--bootstrap", shared_cluster.bootstrap, "--topic", topic).stdout

    assert "500 readings acknowledged" in run_example("telemetry_producer.py")
    assert "500 readings processed" in run_example("telemetry_consumer.py")
