#!/usr/bin/python3
"""Writes exactly one invoice for each order, however often it is killed and restarted."""

import argparse

from confluent_kafka import Consumer, Producer


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--bootstrap", default="127.0.0.1:9092")
    parser.add_argument("--count", type=int, help="exit after this many orders")
    arguments = parser.parse_args()

    producer = Producer({"bootstrap.servers": arguments.bootstrap, "transactional.id": "invoicing"})
    # This aborts what the previous run left open, and fences that run.
    producer.init_transactions()
    consumer = Consumer({"bootstrap.servers": arguments.bootstrap, "group.id": "invoicing",
                         "auto.offset.reset": "earliest", "enable.auto.commit": False})
    consumer.subscribe(["orders"])
    order_count = 0
    while arguments.count is None or order_count < arguments.count:
        orders = [order for order in consumer.consume(100, 0.1) if not order.error()]
        if not orders:
            continue
        # Any error ends the program. The next run resumes at the last committed offsets.
        producer.begin_transaction()
        for order in orders:
            producer.produce("invoices", b"invoice for " + order.value(), order.key())
        producer.send_offsets_to_transaction(consumer.position(consumer.assignment()),
                                             consumer.consumer_group_metadata())
        producer.commit_transaction()
        order_count += len(orders)
    consumer.close()
    print(f"{order_count} orders invoiced")


if __name__ == "__main__":
    main()
