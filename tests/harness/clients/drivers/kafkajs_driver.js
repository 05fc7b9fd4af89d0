// Drives kafkajs. kafka_clients.py defines the commands and events.
const { once } = require("events");
const fs = require("fs");
const readline = require("readline");
const { CompressionTypes, ConfigResourceTypes, Kafka } = require("kafkajs");

const security = JSON.parse(process.env.KAFKA_SECURITY);
const kafka = new Kafka({
  brokers: process.env.KAFKA_BOOTSTRAP.split(","),
  logCreator: () => (entry) => console.error(JSON.stringify(entry)),
  ...(security && {
    ssl: { ca: [fs.readFileSync(security.ca_file)] },
    sasl: { mechanism: security.mechanism, username: security.user, password: security.password },
  }),
});

function printEvent(kind, fields = {}) {
  console.log(JSON.stringify({ kind, ...fields }));
}

async function produceRecords(topic, codec) {
  const compression = { none: CompressionTypes.None, gzip: CompressionTypes.GZIP }[codec];
  const producer = kafka.producer();
  await producer.connect();
  for await (const value of readline.createInterface({ input: process.stdin })) {
    await producer.send({ topic, compression, messages: [{ key: value[0], value }] }).then(
      ([{ partition, baseOffset }]) =>
        printEvent("acknowledged", { partition, offset: Number(baseOffset), value }),
      (error) => printEvent("failed", { error: String(error) }),
    );
  }
  await producer.disconnect();
}

async function consumeRecords(topic, groupId) {
  const endOfInput = once(process.stdin.resume(), "end");
  const consumer = kafka.consumer({ groupId });
  consumer.on(consumer.events.GROUP_JOIN, () => printEvent("assigned"));
  consumer.on(consumer.events.CRASH, ({ payload }) =>
    printEvent("failed", { error: String(payload.error) }),
  );
  await consumer.connect();
  await consumer.subscribe({ topic, fromBeginning: true });
  await consumer.run({
    eachMessage: async ({ partition, message: { offset, value } }) =>
      printEvent("consumed", { partition, offset: Number(offset), value: String(value) }),
  });
  await endOfInput;
  await consumer.disconnect();
}

async function createTopic(admin, topic) {
  await admin.createTopics({ topics: [{ topic, numPartitions: 2, replicationFactor: 3 }] });
}

async function alterTopic(admin, name) {
  await admin.createPartitions({ topicPartitions: [{ topic: name, count: 3 }] });
  const configEntries = [{ name: "retention.ms", value: "86400000" }];
  await admin.alterConfigs({
    resources: [{ type: ConfigResourceTypes.TOPIC, name, configEntries }],
  });
}

async function describeCluster(admin, name, groupId) {
  const metadata = await admin.fetchTopicMetadata({ topics: [name] });
  const configs = await admin.describeConfigs({
    resources: [{ type: ConfigResourceTypes.TOPIC, name, configNames: ["retention.ms"] }],
  });
  printEvent("described", {
    partition_count: metadata.topics[0].partitions.length,
    retention: configs.resources[0].configEntries[0].configValue,
    groups: (await admin.listGroups()).groups.map((group) => group.groupId),
    member_count: (await admin.describeGroups([groupId])).groups[0].members.length,
  });
}

function bindAdmin(command) {
  return async (...commandArguments) => {
    const admin = kafka.admin();
    await admin.connect();
    await command(admin, ...commandArguments);
    await admin.disconnect();
  };
}

const commands = {
  produce_records: produceRecords,
  consume_records: consumeRecords,
  create_topic: bindAdmin(createTopic),
  alter_topic: bindAdmin(alterTopic),
  describe_cluster: bindAdmin(describeCluster),
  delete_records: bindAdmin(async (admin, topic, offset) => {
    // deleteTopicRecords needs the metadata that this call loads.
    await admin.fetchTopicOffsets(topic);
    await admin.deleteTopicRecords({ topic, partitions: [{ partition: 0, offset }] });
  }),
  delete_topic: bindAdmin((admin, topic) => admin.deleteTopics({ topics: [topic] })),
};
commands[process.argv[2]](...process.argv.slice(3));
