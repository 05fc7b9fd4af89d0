"""KafkaJS producers resume while their single leader is cut off from its peers."""

import pytest

from harness.clients.kafka_clients import Driver, build_driver
from harness.commands import wait_until
from harness.faults.network import add_reverse_links, drop_packets, make_links

pytestmark = pytest.mark.bug(468)

# For each input line, every producer repeats a send() until it succeeds. The client IDs have
# different leaders.
PRODUCER_PROGRAM = """
const { Kafka } = require("kafkajs");
(async (bootstrap, length) => {
  const producers = Array.from({ length }, (_, index) => new Kafka({
    brokers: [bootstrap], clientId: `truck-${index}`, logLevel: 0, retry: { maxRetryTime: 300 }
  }).producer());
  for await (const value of require("readline").createInterface({ input: process.stdin })) {
    await Promise.all(producers.map(async (producer, index) => {
      const batch = { topic: "events", timeout: 1000, messages: [{ value: `${value}-${index}` }] };
      while (!await producer.connect().then(() => producer.send(batch)).catch(() => false));
    }));
    console.log(JSON.stringify({ kind: "sent" }));
  }
})(...process.argv.slice(1));
"""
PRODUCER_COUNT = 6


def test_producers_leave_isolated_node(start_fault_cluster, driver_build_directory, request):
    build_driver("kafkajs", driver_build_directory)
    cluster = start_fault_cluster(partition_count=1, has_private_network=True)
    producer = Driver(
        ["node", "-e", PRODUCER_PROGRAM, cluster.get_kafka_address(1), str(PRODUCER_COUNT)],
        {"NODE_PATH": str(driver_build_directory / "node_modules")})
    request.addfinalizer(producer.kill_process)
    producer.write_lines(["first"])
    producer.wait_for_events("sent")
    with drop_packets(cluster, add_reverse_links(make_links([1], [2, 3]))):
        producer.write_lines(["second"])
        wait_until(lambda: len(producer.get_events("sent")) == 2, "the second sends")
    cluster.wait_until_recovered()
    assert set(cluster.consume_lines("events")) == {
        f"{value}-{index}" for value in ("first", "second") for index in range(PRODUCER_COUNT)}
