"""A successful send() of an idempotent KafkaJS producer stores all its records without a key."""

import pytest

from harness.clients.kafka_clients import Driver, build_driver
from harness.faults.node_client import make_batch
from harness.scenarios.appends import delete_records

pytestmark = pytest.mark.bug(148)

OUT_OF_ORDER_SEQUENCE_NUMBER = 45
PRODUCER_PROGRAM = """
const { Kafka } = require("kafkajs");
(async (bootstrap, prefix, length) => {
  const producer = new Kafka({ brokers: bootstrap.split(","), logLevel: 0 })
    .producer({ idempotent: true });
  let broker;
  producer.on(producer.events.REQUEST, ({ payload }) => {
    if (payload.apiName === "Produce") broker = payload.broker;
  });
  await producer.connect();
  for (let count = 0; ; ++count) {
    const values = Array.from({ length }, (_, index) => `${prefix}-${count}-${index}`);
    const messages = values.map(value => ({ value }));
    const error = await producer.send({ topic: "events", messages }).then(() => null, String);
    console.log(JSON.stringify({ kind: "sent", error, broker, values }));
  }
})(...process.argv.slice(1));
"""


@pytest.mark.parametrize("is_forwarded", [False, True])
def test_other_records_with_the_same_sequence_are_stored(
        start_fault_cluster, connect_client, is_forwarded):
    """KafkaJS uses the sequences of a failed request again, also for another send()."""
    cluster = start_fault_cluster(partition_count=1, failure_timeout="1500ms")
    primary_id = cluster.get_primary("events")
    client = connect_client(cluster, primary_id % 3 + 1 if is_forwarded else primary_id)
    producer_id = client.allocate_producer_id()
    for values, sequence, expected_offset in [(b"a", 0, 0), (b"b", 0, 1), (b"b", 0, 1),
                                              (b"c d", 0, 2), (b"e", 0, 4), (b"f", 1, 5)]:
        batch = make_batch(values.split(), producer_id, sequence)
        assert client.append_batch(batch) == (0, expected_offset)
    assert cluster.consume_lines("events") == list("abcdef")


@pytest.mark.parametrize("compression", ["producer", "zstd"])
def test_search_beyond_the_last_five_batches_compares_records(
        start_fault_cluster, connect_client, compression):
    cluster = start_fault_cluster(1, 1, 1, config={"compression.type": compression})
    client = connect_client(cluster, 1)
    producer_id = client.allocate_producer_id()
    values = [bytes([index]) * 1000 for index in range(8)]
    # The first two batches have the same sequence.
    sequences = [0, *range(7)]
    for offset, (value, sequence) in enumerate(zip(values, sequences)):
        assert client.append_batch(make_batch([value], producer_id, sequence)) == (0, offset)
    error, _ = client.append_batch(make_batch([b"other"], producer_id, 0))
    assert error == OUT_OF_ORDER_SEQUENCE_NUMBER
    for offset in [0, 1]:
        assert client.append_batch(make_batch([values[offset]], producer_id, 0)) == (0, offset)


@pytest.mark.parametrize("abandoned_values", [b"x", b"x y z"])
def test_producer_continues_after_abandoned_attempt(
        start_fault_cluster, connect_client, abandoned_values):
    """An attempt with another record count is stored after the one that the producer awaited."""
    client = connect_client(start_fault_cluster(1, 1, 1), 1)
    producer_id = client.allocate_producer_id()
    for values, sequence in [(b"a b", 0), (abandoned_values, 0), (b"c", 2), (b"d", 3)]:
        assert client.append_batch(make_batch(values.split(), producer_id, sequence))[0] == 0


@pytest.mark.parametrize("record_count", [4, 10])
def test_retry_stores_all_records(start_fault_cluster, driver_build_directory, record_count):
    """With 10 records, a retry also changes the number of records for a partition."""
    build_driver("kafkajs", driver_build_directory)
    cluster = start_fault_cluster(partition_count=6)
    acknowledged = set()
    for index in range(3):
        producer = Driver(["node", "-e", PRODUCER_PROGRAM, cluster.bootstrap, str(index),
                           str(record_count)],
                          {"NODE_PATH": str(driver_build_directory / "node_modules")})
        try:
            producer.wait_for_events("sent", 50)
            broker = producer.events[-1]["broker"]
            [leader_id] = [node_id for node_id in cluster.node_ids
                           if cluster.get_kafka_address(node_id) == broker]
            cluster.run_dev("kill", leader_id)
            producer.wait_for_events("sent", len(producer.events) + 50)
            events = list(producer.events)
            assert not [event for event in events if "sequence" in (event["error"] or "")]
            acknowledged |= {value for event in events if not event["error"]
                             for value in event["values"]}
        finally:
            producer.kill_process()
        cluster.start_node(leader_id)
        cluster.wait_until_recovered()
    assert not acknowledged - set(cluster.consume_lines("events"))


def test_other_records_with_the_sequence_of_deleted_ones_are_stored(
        start_fault_cluster, connect_client):
    cluster = start_fault_cluster(1, 1, 1, record_deletion_delay="0s")
    client = connect_client(cluster, 1)
    producer_id = client.allocate_producer_id()
    assert client.append_batch(make_batch([b"a"], producer_id, 0)) == (0, 0)
    delete_records(client, 1)
    assert client.append_batch(make_batch([b"b"], producer_id, 0)) == (0, 1)
