"""KafkaJS does not retry AddOffsetsToTxn, and has its own filter of aborted records."""

import json

import pytest

from harness.clients.kafka_clients import Driver, build_driver
from harness.clients.transactions import create_transactional_producer, write_transaction
from harness.commands import wait_until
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
# With maxBytesPerPartition=1, each response has one batch.
CONSUMER_PROGRAM = """
const { Kafka } = require("kafkajs");
(async () => {
  const consumer = new Kafka({ brokers: [process.argv[1]], logLevel: 0, connectionTimeout: 20000 })
    .consumer({ groupId: process.argv[2], maxBytesPerPartition: Number(process.argv[2]) });
  await consumer.connect();
  await consumer.subscribe({ topic: "events", fromBeginning: true });
  await consumer.run({ eachMessage: async ({ message }) => {
    console.log(JSON.stringify({ kind: "record", value: `${message.value}` }));
  } });
})();
"""

ABORTING_PROGRAM = """
const { Kafka } = require("kafkajs");
(async () => {
  const producer = new Kafka({ brokers: [process.argv[1]], logLevel: 0, connectionTimeout: 20000 })
    .producer({ transactionalId: "billing", idempotent: true, maxInFlightRequests: 1 });
  await producer.connect();
  for (const [values, decision] of [["x", "abort"], ["abcde", "commit"]]) {
    const transaction = await producer.transaction();
    await transaction.send({ topic: "events", messages: [...values].map((value) => ({ value })) });
    await transaction[decision]();
  }
  await producer.disconnect();
})();
"""


@pytest.mark.bug(2209)
def test_transaction_after_abort_has_no_duplicate(start_fault_cluster, driver_build_directory,
                                                  request):
    build_driver("kafkajs", driver_build_directory)
    cluster = start_fault_cluster(partition_count=4)
    producer = Driver(["node", "-e", ABORTING_PROGRAM, cluster.bootstrap.split(",")[0]],
                      {"NODE_PATH": str(driver_build_directory / "node_modules")})
    request.addfinalizer(producer.kill_process)
    assert producer.finish_process() == 0
    wait_until(lambda: not json.loads(cluster.run_client("transaction", "list", "--json").stdout),
               "the markers")
    values = cluster.run_client("consume", "events").stdout.split()
    assert sorted(value for value in values if value != "x") == list("abcde")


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


@pytest.mark.bug(2205)
def test_consumer_skips_aborted_records(start_fault_cluster, driver_build_directory, request):
    build_driver("kafkajs", driver_build_directory)
    cluster = start_fault_cluster(1, 1, 1)
    outer, inner = (create_transactional_producer(cluster.bootstrap, name)
                    for name in ("outer", "inner"))
    write_transaction(outer, "events", ["aborted"], is_committed=None)
    write_transaction(inner, "events", ["aborted"], is_committed=False)
    for key in (bytes(4), None):
        outer.produce("events", "aborted", key, partition=0)
    write_transaction(inner, "events", ["first"])
    assert outer.flush(60) == 0
    outer.abort_transaction(60)
    write_transaction(outer, "events", ["last"])
    for max_size in (1, 1 << 20):
        consumer = Driver(["node", "-e", CONSUMER_PROGRAM, cluster.bootstrap, str(max_size)],
                          {"NODE_PATH": str(driver_build_directory / "node_modules")})
        request.addfinalizer(consumer.kill_process)
        consumer.wait_for_events("record", 2)
        assert [event["value"] for event in consumer.get_events("record")] == ["first", "last"]
