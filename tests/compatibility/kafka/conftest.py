import contextlib
import json
import uuid

import pytest

from kafka_clients import Driver, build_driver

# The idempotent clients also cover cooperative rebalancing.
VARIANT_CONFIGS = {"produce_records": {"enable.idempotence": True},
                   "consume_records": {"partition.assignment.strategy": "cooperative-sticky"}}


@pytest.fixture(scope="session")
def driver_build_directory(tmp_path_factory):
    return tmp_path_factory.mktemp("drivers")


@pytest.fixture
def start_driver(driver_build_directory):
    """Starts drivers that end with the test. config holds settings of librdkafka."""
    def start(cluster, client, *arguments, security=None, config=None):
        if client.endswith("-idempotent"):
            config = VARIANT_CONFIGS.get(arguments[0])
        driver = Driver([*build_driver(client, driver_build_directory), *arguments],
                        {"KAFKA_BOOTSTRAP": cluster.bootstrap,
                         "KAFKA_SECURITY": json.dumps(security),
                         "LIBRDKAFKA_CONFIG": json.dumps(config or {})})
        cleanup.callback(driver.kill_process)
        return driver

    with contextlib.ExitStack() as cleanup:
        yield start


@pytest.fixture
def produce_values(start_driver):
    """Appends values, and returns their records."""
    def produce(cluster, client, topic, values, codec="none", **options):
        producer = start_driver(cluster, client, "produce_records", topic, codec, **options)
        producer.write_lines(values)
        assert producer.finish_process() == 0
        assert producer.get_events("failed") == []
        assert sorted(value for _, _, value in producer.get_records()) == sorted(values)
        return producer.get_records()

    return produce


@pytest.fixture
def expect_records(start_driver):
    """Checks that a new member of the group named like the topic reads exactly these records."""
    def expect(cluster, client, topic, expected_records, **options):
        consumer = start_driver(cluster, client, "consume_records", topic, topic, **options)
        consumer.wait_for_events("consumed", len(expected_records))
        assert consumer.finish_process() == 0
        assert sorted(consumer.get_records()) == sorted(expected_records)

    return expect


@pytest.fixture
def topic(shared_cluster):
    """A new topic of four partitions in shared_cluster."""
    name = f"topic-{uuid.uuid4().hex[:8]}"
    shared_cluster.create_topic(name, 4)
    return name
