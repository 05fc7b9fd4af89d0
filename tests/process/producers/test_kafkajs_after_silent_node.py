"""An idempotent KafkaJS producer still stores its records after another node was silent."""

import pytest

from harness.clients.kafka_clients import Driver, build_driver
from harness.commands import wait_until
from harness.faults.node_faults import pause_nodes

pytestmark = pytest.mark.bug(156)

# The client IDs have different leaders. Each producer sends until the input ends.
PRODUCER_PROGRAM = """
const { Kafka } = require("kafkajs");
let is_running = true;
process.stdin.on("end", () => { is_running = false; }).resume();
const run_producer = async (clientId) => {
  const producer = new Kafka({ clientId, brokers: [process.argv[1]], logLevel: 0 }).producer(
    { idempotent: true, maxInFlightRequests: 1, metadataMaxAge: 100 });
  await producer.connect();
  for (let index = 0; is_running; ++index) {
    const value = `${clientId}:${index}`;
    await producer.send({ topic: "events", messages: [{ key: value, value }] });
    console.log(JSON.stringify({ kind: index ? "sent" : "started", value }));
    await new Promise((resolve) => setTimeout(resolve, 20));
  }
  await producer.disconnect();
};
for (let index = 0; index < 6; ++index) run_producer(`truck-${index}`);
"""


def test_successful_sends_are_stored(start_fault_cluster, driver_build_directory, request):
    build_driver("kafkajs", driver_build_directory)
    cluster = start_fault_cluster()
    # For other clients, silent node 3 gets the address of node 1.
    producer = Driver(["node", "-e", PRODUCER_PROGRAM, cluster.get_kafka_address(1)],
                      {"NODE_PATH": str(driver_build_directory / "node_modules")})
    request.addfinalizer(producer.kill_process)
    producer.wait_for_events("started", 6)
    log_size = len(cluster.read_log(1))
    with pause_nodes(cluster, [3]):
        wait_until(lambda: "event=client_migration" in cluster.read_log(1)[log_size:],
                   "node 1 to avoid node 3")
        # That many sends take longer than metadataMaxAge.
        producer.wait_for_events("sent", len(producer.get_events("sent")) + 150)
    assert producer.finish_process() == 0
    assert sorted(cluster.consume_lines("events")) == sorted(
        event["value"] for event in producer.events)
