"""Stock clients and checked load on real clusters, through crashes and rolls."""

import time

import pytest
from confluent_kafka import OFFSET_BEGINNING, Consumer, Producer, TopicPartition

from harness.admin_http import create_tls_context, read_metrics
from harness.commands import VRLOG, run_command
from harness.load import Load

PARTITION_COUNT = 8


@pytest.fixture(scope="module", params=[(3, 3), (7, 5)], ids=["3 nodes", "7 nodes"])
def sized_cluster(request, start_shared_cluster):
    node_count, replica_count = request.param
    return start_shared_cluster(node_count, "--racks", node_count), replica_count


@pytest.mark.parametrize("options", [[], ["-Xenable.idempotence=true"]],
                         ids=["plain", "idempotent"])
def test_kcat_appends_and_reads(sized_cluster, options):
    cluster, replica_count = sized_cluster
    topic = f"kcat-{len(options)}"
    cluster.create_topic(topic, PARTITION_COUNT, replica_count)
    lines = [f"key-{index % 50}:value-{index}" for index in range(5000)]
    kcat = ["kcat", "-b", cluster.bootstrap, "-t", topic, "-K:"]

    run_command(*kcat, "-P", *options, input_text="\n".join(lines) + "\n")
    consumed_lines = run_command(*kcat, "-C", "-e").stdout.splitlines()

    def get_key(line):
        return line.split(":")[0]

    assert sorted(consumed_lines, key=get_key) == sorted(lines, key=get_key)


@pytest.mark.parametrize("options", [{}, {"enable.idempotence": True}], ids=["plain", "idempotent"])
def test_librdkafka_reads_each_record_at_its_acknowledged_offset(sized_cluster, options):
    cluster, replica_count = sized_cluster
    topic = f"librdkafka-{len(options)}"
    cluster.create_topic(topic, PARTITION_COUNT, replica_count)
    acknowledged, consumed = [], []

    producer = Producer({"bootstrap.servers": cluster.bootstrap, **options})
    for index in range(5000):
        producer.produce(topic, f"value-{index}", f"key-{index}",
                         on_delivery=lambda _, message: acknowledged.append(message))
    assert producer.flush(60) == 0
    consumer = Consumer({"bootstrap.servers": cluster.bootstrap, "group.id": topic})
    consumer.assign([TopicPartition(topic, index, OFFSET_BEGINNING)
                     for index in range(PARTITION_COUNT)])
    deadline = time.monotonic() + 60
    while len(consumed) < len(acknowledged) and time.monotonic() < deadline:
        consumed += consumer.consume(1000, 0.2)
    consumer.close()

    def describe_messages(messages):
        assert not any(message.error() for message in messages)
        return sorted((item.partition(), item.offset(), item.value()) for item in messages)

    assert len(acknowledged) == 5000
    assert describe_messages(consumed) == describe_messages(acknowledged)


def test_history_is_valid_through_crashes_roll_and_rollback(start_cluster, second_binary):
    cluster = start_cluster(profile="default")
    cluster.create_topic("events", 24)

    with Load(cluster, "events", rate=50_000) as load:
        load.wait_for_progress(50_000)
        primary = cluster.list_partitions("events")[0]["leader"]
        cluster.run_dev("kill", primary)
        load.wait_for_progress(50_000)
        cluster.run_dev("up")

        cluster.run_dev("kill", *cluster.node_ids)
        cluster.run_dev("up")
        load.wait_for_progress(50_000)

        for binary in (second_binary, VRLOG):
            cluster.run_dev("roll", "--binary", binary)
            assert set(map(cluster.get_running_binary, cluster.node_ids)) == {binary.resolve()}
            load.wait_for_progress(50_000)
        report = load.finish_and_check()

    verification = cluster.query_admin("cluster", "verify")
    assert verification["is_consistent"]
    assert verification["record_count"] == report["total"]["acknowledged_count"]


@pytest.mark.sanitizer
def test_every_thread_is_exercised_under_light_load(start_cluster, second_binary):
    cluster = start_cluster(3, "--secure", kafka_security_protocol="PLAINTEXT",
                            checkpoint_interval="1s", scrub_interval="1s", failure_timeout="2s")
    context = create_tls_context(cluster.tls_directory / "ca.crt",
                                 cluster.tls_directory / "admin.crt")
    cluster.create_topic("events", 6)

    with Load(cluster, "events", rate=500) as load:
        cluster.run_dev("kill", 1)
        load.wait_for_progress()
        cluster.run_dev("up", "--nodes", 4)
        cluster.run_admin("rebalance", "start", "--wait")
        cluster.run_client("group", "reset", "readers", "--topic=events", "--to=earliest",
                           "--create")
        cluster.run_dev("roll", "--binary", second_binary)
        for address in cluster.admin.split(","):
            assert read_metrics(address, context)["vrlog_stored_bytes"] > 0
        load.finish_and_check()

    cluster.run_admin("cluster", "verify")
    cluster.run_dev("down")
