"""A healthy cluster gives no producer an error, with many KafkaJS client IDs."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.clients.kafka_clients import Driver, build_driver
from harness.commands import VRLOG, wait_until
from harness.faults.node_client import make_batch
from harness.scenarios.appends import append_values
from harness.scenarios.primaries import wait_for_preferred_primary
from harness.upgrade import upgrade_node
from kafka import KafkaProducer

pytestmark = pytest.mark.bug(463)

PARTITION_COUNT = 3
PRODUCER_COUNT = 100
SEND_COUNT = 3
# OriginTable::kMaxFormat7RowCount.
REPLICATED_ROW_COUNT = 1024
# For each input line, every producer sends one record to every partition.
PRODUCER_PROGRAM = """
const { Kafka } = require("kafkajs");
(async (bootstrap, producerCount, length) => {
  let retryCount = 0;
  const logCreator = () => ({ log }) => retryCount += log.message.startsWith("Failed to send");
  const producers = Array.from({ length: producerCount }, (_, index) => new Kafka({
    brokers: bootstrap.split(","), clientId: `truck-${index}`, logLevel: 1, logCreator,
    connectionTimeout: 20000
  }).producer());
  for (const producer of producers) await producer.connect();
  for await (const line of require("readline").createInterface({ input: process.stdin })) {
    retryCount = 0;
    const errors = await Promise.all(producers.map(async (producer, index) => {
      await new Promise(resolve => setTimeout(resolve, 10 * index));
      const messages = Array.from({ length }, (_, partition) => ({
        partition, value: `${line}-${index}-${partition}` }));
      return producer.send({ topic: "events", messages }).then(() => null, String);
    }));
    console.log(JSON.stringify({ kind: "sent", retryCount, errors: errors.filter(Boolean) }));
  }
})(...process.argv.slice(1));
"""


def test_healthy_cluster_refuses_no_batch(start_fault_cluster, driver_build_directory, request):
    build_driver("kafkajs", driver_build_directory)
    cluster = start_fault_cluster(partition_count=PARTITION_COUNT, failure_timeout="1500ms")
    driver = Driver(["node", "-e", PRODUCER_PROGRAM, cluster.bootstrap, str(PRODUCER_COUNT),
                     str(PARTITION_COUNT)],
                    {"NODE_PATH": str(driver_build_directory / "node_modules")})
    request.addfinalizer(driver.kill_process)
    producer = KafkaProducer(bootstrap_servers=cluster.bootstrap, api_version=(2, 1))
    request.addfinalizer(producer.close)
    for index in range(SEND_COUNT):
        producer.send("events", b"value", partition=0).get(20)
        driver.write_lines([str(index)])
        driver.wait_for_events("sent", index + 1)
        assert (driver.events[-1]["retryCount"], driver.events[-1]["errors"]) == (0, [])
    expected_count = SEND_COUNT * (PRODUCER_COUNT * PARTITION_COUNT + 1)
    assert len(cluster.consume_lines("events")) == expected_count


@pytest.mark.parametrize("is_forwarded", [False, True])
def test_roll_refuses_no_batch(start_fault_cluster, connect_client, is_forwarded):
    cluster = start_fault_cluster(partition_count=1, failure_timeout="1500ms")
    primary_id = wait_for_preferred_primary(cluster)
    client = connect_client(cluster, (primary_id + 1) % 3 + 1 if is_forwarded else primary_id)
    assert client.append_batch(make_batch([b"first"])) == (0, 0)
    with ThreadPoolExecutor(8) as executor:
        list(executor.map(lambda _: append_values(cluster, primary_id % 3 + 1, [b"other"]),
                          range(REPLICATED_ROW_COUNT)))
    upgrade_node(cluster, primary_id, VRLOG)
    wait_until(lambda: cluster.has_primary([primary_id], "events"), "the return of the primary")
    error, _ = client.append_batch(make_batch([b"second"]))
    assert error == 0
