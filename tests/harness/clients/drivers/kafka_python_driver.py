"""Drives kafka-python."""

from kafka.admin import ConfigResource, NewPartitions, NewTopic

from kafka import ConsumerRebalanceListener, KafkaAdminClient, KafkaConsumer, KafkaProducer
from python_driver import BOOTSTRAP, SECURITY, is_input_open, print_event, read_values, run_command

CONFIG = {"bootstrap_servers": BOOTSTRAP}
if SECURITY:
    CONFIG |= {"security_protocol": "SASL_SSL", "ssl_cafile": SECURITY["ca_file"],
               "sasl_mechanism": SECURITY["mechanism"], "sasl_plain_username": SECURITY["user"],
               "sasl_plain_password": SECURITY["password"]}


class AssignmentListener(ConsumerRebalanceListener):
    def on_partitions_revoked(self, revoked):
        pass

    def on_partitions_assigned(self, assigned):
        print_event("assigned")


def produce_records(topic, codec):
    def report_delivery(value, result):
        print_event("acknowledged", partition=result.partition, offset=result.offset, value=value)

    producer = KafkaProducer(**CONFIG, compression_type=None if codec == "none" else codec)
    for value in read_values():
        future = producer.send(topic, value, key=value[:1])
        future.add_callback(report_delivery, value.decode())
        future.add_errback(lambda error: print_event("failed", error=repr(error)))
    producer.close()


def consume_records(topic, group):
    consumer = KafkaConsumer(**CONFIG, group_id=group, auto_offset_reset="earliest")
    consumer.subscribe([topic], listener=AssignmentListener())
    while is_input_open():
        for records in consumer.poll(100).values():
            for record in records:
                print_event("consumed", partition=record.partition, offset=record.offset,
                            value=record.value.decode())
    consumer.close()


def create_topic(topic):
    admin = KafkaAdminClient(**CONFIG)
    admin.create_topics([NewTopic(topic, 2, 3)])


def alter_topic(topic):
    admin = KafkaAdminClient(**CONFIG)
    admin.create_partitions({topic: NewPartitions(3)})
    resource = ConfigResource("topic", topic, {"retention.ms": "86400000"})
    admin.alter_configs([resource])


def describe_cluster(topic, group):
    admin = KafkaAdminClient(**CONFIG)
    resource = ConfigResource("topic", topic, {"retention.ms": None})
    *_, configs = admin.describe_configs([resource])[0].resources[0]
    print_event("described",
                partition_count=len(admin.describe_topics([topic])[0]["partitions"]),
                retention=configs[0][1],
                groups=[entry[0] for entry in admin.list_consumer_groups()],
                member_count=len(admin.describe_consumer_groups([group])[0].members))


def delete_topic(topic):
    KafkaAdminClient(**CONFIG).delete_topics([topic])


run_command(produce_records, consume_records, create_topic, alter_topic, describe_cluster,
            delete_topic)
