"""Keeps each truck's last position in a compacted topic, and reads the table back.

Usage: python3 examples/last_positions.py [BOOTSTRAP]
"""

import sys

from confluent_kafka import Consumer, KafkaError, Producer, TopicPartition
from confluent_kafka.admin import AdminClient, NewTopic

TOPIC = "positions"
CONFIG = {"bootstrap.servers": sys.argv[1] if len(sys.argv) > 1 else "127.0.0.1:9092"}

admin = AdminClient(CONFIG)
if TOPIC not in admin.list_topics().topics:
    topic = NewTopic(TOPIC, 1, config={"cleanup.policy": "compact"})
    admin.create_topics([topic])[TOPIC].result()

producer = Producer({**CONFIG, "enable.idempotence": "true"})
for distance in range(100):
    for truck in ("truck-1", "truck-2", "truck-3"):
        producer.produce(TOPIC, key=truck, value=f"km {distance}")
# A record without a value is a tombstone, which deletes its key.
producer.produce(TOPIC, key="truck-3", value=None)
producer.flush()

# The table is the same before and after compaction.
consumer = Consumer({**CONFIG, "group.id": "last-positions", "enable.partition.eof": "true",
                     "enable.auto.commit": "false", "auto.offset.reset": "earliest"})
consumer.assign([TopicPartition(TOPIC, 0)])
positions = {}
while not (error := (message := consumer.poll()).error()):
    positions[message.key()] = message.value()
consumer.close()
if error.code() != KafkaError._PARTITION_EOF:
    sys.exit(error.str())
for key, position in sorted(positions.items()):
    if position is not None:
        print(key.decode(), position.decode())
