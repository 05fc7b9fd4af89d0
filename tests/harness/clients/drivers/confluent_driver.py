"""Drives confluent-kafka, and so librdkafka."""

import json
import os

from confluent_kafka import Consumer, Producer
from confluent_kafka.admin import AdminClient, ConfigResource, NewPartitions, NewTopic

from python_driver import BOOTSTRAP, SECURITY, is_input_open, print_event, read_values, run_command

CONFIG = {"bootstrap.servers": BOOTSTRAP, **json.loads(os.environ.get("LIBRDKAFKA_CONFIG", "{}"))}
if SECURITY:
    CONFIG |= {"security.protocol": "SASL_SSL", "ssl.ca.location": SECURITY["ca_file"],
               "sasl.mechanism": SECURITY["mechanism"], "sasl.username": SECURITY["user"],
               "sasl.password": SECURITY["password"]}


def produce_records(topic, codec):
    def report_delivery(error, message):
        print_event("failed" if error else "acknowledged", partition=message.partition(),
                    offset=message.offset(), value=message.value().decode(), error=str(error))

    producer = Producer({**CONFIG, "compression.type": codec})
    for value in read_values():
        producer.produce(topic, value, key=value[:1], on_delivery=report_delivery)
        producer.poll(0)
    producer.flush()


def consume_records(topic, group):
    consumer = Consumer({**CONFIG, "group.id": group, "auto.offset.reset": "earliest"})
    consumer.subscribe([topic], on_assign=lambda *_: print_event("assigned"))
    while is_input_open():
        if (message := consumer.poll(0.1)) is None:
            continue
        if message.error():
            print_event("failed", error=str(message.error()))
        else:
            print_event("consumed", partition=message.partition(), offset=message.offset(),
                        value=message.value().decode())
    consumer.close()


def create_topic(topic):
    admin = AdminClient(CONFIG)
    admin.create_topics([NewTopic(topic, 2, 3)])[topic].result()


def alter_topic(topic):
    admin = AdminClient(CONFIG)
    admin.create_partitions([NewPartitions(topic, 3)])[topic].result()
    resource = ConfigResource("topic", topic, set_config={"retention.ms": "86400000"})
    admin.alter_configs([resource])[resource].result()


def describe_cluster(topic, group):
    admin = AdminClient(CONFIG)
    resource = ConfigResource("topic", topic)
    admin.list_topics()
    groups = admin.list_groups(timeout=60)
    print_event(
        "described",
        partition_count=len(admin.list_topics(topic).topics[topic].partitions),
        retention=admin.describe_configs([resource])[resource].result()["retention.ms"].value,
        groups=[entry.id for entry in groups],
        member_count=sum(len(entry.members) for entry in groups if entry.id == group))


def delete_topic(topic):
    admin = AdminClient(CONFIG)
    admin.delete_topics([topic])[topic].result()


run_command(produce_records, consume_records, create_topic, alter_topic, describe_cluster,
            delete_topic)
