"""KafkaJS does not retry AddOffsetsToTxn, so the application gets each of its errors."""

import pytest

from harness.clients.kafka_clients import Driver, build_driver
from harness.symptoms import check_symptom

# The transaction continues when the input ends.
PRODUCER_PROGRAM = """
const { Kafka } = require("kafkajs");
(async () => {
  const producer = new Kafka({ brokers: [process.argv[1]], logLevel: 0, connectionTimeout: 20000 })
    .producer({ transactionalId: "billing" });
  await producer.connect();
  const transaction = await producer.transaction();
  await transaction.send({ topic: "events", messages: [{ value: "value" }] });
  console.log(JSON.stringify({ kind: "sent" }));
  await new Promise((resolve) => process.stdin.on("end", resolve).resume());
  try {
    await transaction.sendOffsets({ consumerGroupId: "group", topics: [
      { topic: "events", partitions: [{ partition: 0, offset: "1" }] }] });
    await transaction.commit();
  } catch (error) {
    console.log(JSON.stringify({ kind: "failed", message: error.message }));
  }
  await producer.disconnect();
})();
"""


@pytest.mark.parametrize("is_restarted", [
    False, pytest.param(True, marks=[pytest.mark.known_bug(5976), pytest.mark.bug(5976)])])
def test_transaction_continues_on_new_connection(start_fault_cluster, driver_build_directory,
                                                 request, is_restarted):
    build_driver("kafkajs", driver_build_directory)
    cluster = start_fault_cluster(1, 1, 1)
    producer = Driver(["node", "-e", PRODUCER_PROGRAM, cluster.bootstrap],
                      {"NODE_PATH": str(driver_build_directory / "node_modules")})
    request.addfinalizer(producer.kill_process)
    producer.wait_for_events("sent", 1)
    if is_restarted:
        cluster.run_dev("stop", 1)
        cluster.start_node(1)
        cluster.wait_until_idle()
    assert producer.finish_process() == 0
    with check_symptom():
        assert [event["message"] for event in producer.get_events("failed")] == []
