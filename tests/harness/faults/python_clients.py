"""Clients that use kafka-python."""

import ssl
import time
from typing import Any

from kafka.errors import KafkaTimeoutError

from harness.faults.client_context import ClientContext, ReadRecorder, Record, split_partition
from harness.faults.history import ORDERED_PRODUCER
from harness.faults.security import PASSWORD, USER_NAME
from kafka import KafkaConsumer, KafkaProducer, TopicPartition


class TlsSocket(ssl.SSLSocket):
    def send(self, *arguments: Any, **options: Any) -> int:
        try:
            return super().send(*arguments, **options)
        except ssl.SSLEOFError as error:
            raise ConnectionResetError(str(error)) from error


class TlsContext(ssl.SSLContext):
    """Reports a connection reset by the exceptions that kafka-python 2.0.2 catches.

    After any other exception, it keeps the connection and repeats the failed call forever.
    """

    sslsocket_class = TlsSocket

    def wrap_socket(self, *arguments: Any, **options: Any) -> ssl.SSLSocket:
        try:
            tls_socket = super().wrap_socket(*arguments, **options)
            tls_socket.getpeername()
        except OSError as error:
            raise ssl.SSLError(str(error)) from error
        return tls_socket


def make_config(context: ClientContext, client: str) -> dict[str, Any]:
    config: dict[str, Any] = {"bootstrap_servers": context.bootstrap, "client_id": client,
                              "api_version": (2, 1, 0)}
    if context.tls_context:
        tls_context = TlsContext(ssl.PROTOCOL_TLS_CLIENT)
        tls_context.load_verify_locations(context.ca_path)
        config |= {"security_protocol": "SASL_SSL", "ssl_context": tls_context,
                   "sasl_mechanism": "SCRAM-SHA-512", "sasl_plain_username": USER_NAME,
                   "sasl_plain_password": PASSWORD}
    return config


def run_producer(context: ClientContext, client: str) -> None:
    def handle_success(record: Record, start_time: float, metadata: Any) -> None:
        context.history.write_event(record.make_append(start_time, metadata.offset))

    def handle_error(record: Record, start_time: float, error: Any) -> None:
        error_type = error if isinstance(error, type) else type(error)
        context.history.write_event(record.make_append(start_time, -1, error_type.__name__))

    options = ({"retries": 1 << 30, "max_in_flight_requests_per_connection": 1, "acks": "all"}
               if client == ORDERED_PRODUCER else {"retries": 0, "acks": 1})
    producer = KafkaProducer(**make_config(context, client), **options)
    for record in context.generate_records(client):
        topic, index = split_partition(record.partition)
        start_time = time.monotonic()
        try:
            future = producer.send(topic, record.value, record.key, partition=index,
                                   timestamp_ms=record.timestamp)
        except KafkaTimeoutError as error:
            handle_error(record, start_time, error)
            continue
        future.add_callback(handle_success, record, start_time)
        future.add_errback(handle_error, record, start_time)
    producer.close()


def run_tailing_consumer(context: ClientContext, client: str) -> None:
    recorder = ReadRecorder(context, client)
    consumer = KafkaConsumer(**make_config(context, client), auto_offset_reset="earliest")
    consumer.assign([TopicPartition(*split_partition(name)) for name in context.partitions])
    while not recorder.has_reached_end():
        for (topic, index), messages in consumer.poll(100, 5000).items():
            for message in messages:
                recorder.record_read(Record(f"{topic}/{index}", message.key, message.value,
                                            message.timestamp), message.offset)
        time.sleep(0.02)
    consumer.close()
