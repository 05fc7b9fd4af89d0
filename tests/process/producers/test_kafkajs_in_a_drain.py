"""A drain gives an idempotent KafkaJS producer no error, after which it would reuse sequences."""

import pytest

from harness.clients.kafka_clients import Driver, build_driver
from harness.commands import wait_until

pytestmark = pytest.mark.bug(158)

# Two loops of each producer send until the input ends. The client IDs have different leaders.
PRODUCER_PROGRAM = """
const { Kafka } = require("kafkajs");
let is_running = true;
process.stdin.on("end", () => { is_running = false; }).resume();
const run_producer = async (clientId) => {
  const producer = new Kafka({
    clientId, brokers: [process.argv[1]], logLevel: 0, connectionTimeout: 20000
  }).producer({ idempotent: true, maxInFlightRequests: 1 });
  await producer.connect();
  let index = 0;
  const send_records = async () => {
    for (let kind = "started"; is_running; kind = "sent") {
      const values = [0, 1, 2, 3].map(() => `${clientId}:${index++}`);
      await producer.send({ topic: "events", messages: values.map(key => ({ key, value: key })) });
      console.log(JSON.stringify({ kind, values }));
      await new Promise((resolve) => setTimeout(resolve, 20));
    }
  };
  await Promise.all([send_records(), send_records()]);
  await producer.disconnect();
};
for (let index = 0; index < 6; ++index) run_producer(`truck-${index}`);
"""


def test_concurrent_sends_are_stored_once(start_fault_cluster, driver_build_directory, request):
    build_driver("kafkajs", driver_build_directory)
    cluster = start_fault_cluster(failure_timeout="1500ms")
    producer = Driver(["node", "-e", PRODUCER_PROGRAM, cluster.get_kafka_address(1)],
                      {"NODE_PATH": str(driver_build_directory / "node_modules")})
    request.addfinalizer(producer.kill_process)
    producer.wait_for_events("started", 12)
    cluster.run_admin("node", "drain", 1)
    wait_until(lambda: "is_shedding=true" in cluster.read_log(1), "node 1 to shed its clients")
    producer.wait_for_events("sent", len(producer.get_events("sent")) + 300)
    assert producer.finish_process() == 0
    assert sorted(cluster.consume_lines("events")) == sorted(
        value for event in producer.events for value in event["values"])
