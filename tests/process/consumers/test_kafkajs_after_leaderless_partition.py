"""A KafkaJS consumer reads a partition again that had no leader for a while."""

import time

import pytest

from harness.clients.kafka_clients import Driver, build_driver
from harness.symptoms import check_symptom

CONSUMER_PROGRAM = """
const { Kafka } = require("kafkajs");
(async () => {
  const consumer = new Kafka({ brokers: [process.argv[1]], logLevel: 0, connectionTimeout: 20000 })
    .consumer({ groupId: "readers" });
  await consumer.connect();
  await consumer.subscribe({ topic: "orders", fromBeginning: true });
  await consumer.run({ eachMessage: async ({ partition }) => {
    console.log(JSON.stringify({ kind: `partition-${partition}` }));
  } });
})();
"""


@pytest.mark.known_bug(4239)
@pytest.mark.bug(4239)
def test_consumer_resumes_when_the_only_replica_returns(start_cluster, request,
                                                        driver_build_directory):
    build_driver("kafkajs", driver_build_directory)
    # Every other group has its only replica on node 1, so no change of a primary makes the
    # consumer refresh its metadata. With committed offsets, it sends no ListOffsets either.
    cluster = start_cluster(1)
    cluster.create_topic("orders", 2, replica_count=1)
    cluster.run_client("group", "reset", "readers", "--create", "--topic=orders", "--to=earliest")
    cluster.run_dev("up", "--nodes=2", "--set=profile=small")
    cluster.run_admin("partition", "move", "orders", 1, "--nodes=2")
    cluster.wait_for_moves()
    for partition in (0, 1):
        cluster.produce_lines("orders", ["value"], "--partition", partition)
    cluster.wait_until_idle()
    cluster.run_dev("kill", 2)
    cluster.wait_for_status(live_node_count=1)
    consumer = Driver(["node", "-e", CONSUMER_PROGRAM, cluster.get_kafka_address(1)],
                      {"NODE_PATH": str(driver_build_directory / "node_modules")})
    request.addfinalizer(consumer.kill_process)
    consumer.wait_for_events("partition-0")
    cluster.run_dev("start", 2)
    cluster.wait_until_healthy()
    # The consumer's Fetch requests wait for 5 s.
    time.sleep(6)
    with check_symptom():
        assert consumer.get_events("partition-1")
