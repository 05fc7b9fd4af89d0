"""A send() of KafkaJS that names several partitions succeeds only if all records are stored."""

import signal
import time

import pytest

from harness.clients.kafka_clients import Driver, build_driver
from harness.faults.node_faults import send_signal

pytestmark = pytest.mark.bug(148)

PARTITION_COUNT = 6
# Each input line "TOPIC VALUE" goes to every partition in one call.
PRODUCER_PROGRAM = """
const { Kafka } = require("kafkajs");
(async (bootstrap, length) => {
  const producer = new Kafka({ brokers: bootstrap.split(","), logLevel: 0 }).producer();
  await producer.connect();
  for await (const line of require("readline").createInterface({ input: process.stdin })) {
    const [topic, value] = line.split(" ");
    const messages = Array.from({ length }, (_, partition) => ({ partition, value }));
    const error = await producer.send({ topic, messages }).then(() => null, String);
    console.log(JSON.stringify({ kind: "sent", error }));
  }
})(...process.argv.slice(1));
"""


@pytest.mark.parametrize("refresh_count", [0, 6])
@pytest.mark.parametrize("node_id", [1, 2, 3])
def test_successful_send_after_crash_stores_all_records(
        start_fault_cluster, driver_build_directory, request, node_id, refresh_count):
    build_driver("kafkajs", driver_build_directory)
    cluster = start_fault_cluster(partition_count=PARTITION_COUNT)
    # KafkaJS sends ApiVersions only to its first bootstrap server, so the refreshes try each one.
    bootstrap = cluster.get_kafka_address(node_id % 3 + 1) if refresh_count else cluster.bootstrap
    producer = Driver(["node", "-e", PRODUCER_PROGRAM, bootstrap, str(PARTITION_COUNT)],
                      {"NODE_PATH": str(driver_build_directory / "node_modules")})
    request.addfinalizer(producer.kill_process)
    producer.write_lines(["events first"])
    producer.wait_for_events("sent")
    for index in range(refresh_count):
        # The first send() to a topic refreshes the metadata.
        cluster.create_topic(f"other-{index}", PARTITION_COUNT)
        producer.write_lines([f"other-{index} value"])
        producer.wait_for_events("sent", index + 2)
    send_signal(cluster, [node_id], signal.SIGSTOP)
    producer.write_lines(["events second"])
    # The other nodes answer their parts meanwhile.
    time.sleep(1)
    cluster.run_dev("kill", node_id)
    producer.wait_for_events("sent", refresh_count + 2)
    stored_count = cluster.consume_lines("events").count("second")
    assert producer.events[-1]["error"] is None
    assert stored_count >= PARTITION_COUNT
