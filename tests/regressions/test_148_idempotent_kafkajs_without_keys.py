"""A successful send() of an idempotent KafkaJS producer stores all its records without a key."""

import pytest

from harness.symptoms import check_symptom
from kafka_clients import Driver, build_driver

PRODUCER_PROGRAM = """
const { Kafka } = require("kafkajs");
(async (bootstrap, prefix) => {
  const producer = new Kafka({ brokers: bootstrap.split(","), logLevel: 0 })
    .producer({ idempotent: true });
  let broker;
  producer.on(producer.events.REQUEST, ({ payload }) => {
    if (payload.apiName === "Produce") broker = payload.broker;
  });
  await producer.connect();
  for (let count = 0; ; ++count) {
    const values = [0, 1, 2, 3].map(index => `${prefix}-${count}-${index}`);
    const messages = values.map(value => ({ value }));
    const error = await producer.send({ topic: "events", messages }).then(() => null, String);
    console.log(JSON.stringify({ kind: "sent", error, broker, values }));
  }
})(...process.argv.slice(1));
"""


@pytest.mark.known_bug(148, is_race=True)
def test_retry_stores_all_records(start_fault_cluster, driver_build_directory):
    build_driver("kafkajs", driver_build_directory)
    cluster = start_fault_cluster(partition_count=6)
    acknowledged = set()
    for index in range(3):
        producer = Driver(["node", "-e", PRODUCER_PROGRAM, cluster.bootstrap, str(index)],
                          {"NODE_PATH": str(driver_build_directory / "node_modules")})
        try:
            producer.wait_for_events("sent", 50)
            broker = producer.events[-1]["broker"]
            [leader_id] = [node_id for node_id in cluster.node_ids
                           if cluster.get_kafka_address(node_id) == broker]
            cluster.run_dev("kill", leader_id)
            producer.wait_for_events("sent", len(producer.events) + 50)
            acknowledged |= {value for event in list(producer.events) if not event["error"]
                             for value in event["values"]}
        finally:
            producer.kill_process()
        cluster.start_node(leader_id)
        cluster.wait_until_recovered()
    missing_values = acknowledged - set(cluster.consume_lines("events"))
    with check_symptom():
        assert not missing_values
