#!/usr/bin/python3
"""Sends simulated truck telemetry. The truck ID is the key, so its readings stay in order."""

import argparse
import json
import random
import sys

from confluent_kafka import KafkaError, Message, Producer


def check_delivery(error: KafkaError | None, _message: Message) -> None:
    if error:
        sys.exit(f"a reading was not acknowledged: {error}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--bootstrap", default="127.0.0.1:9092")
    parser.add_argument("--topic", default="telemetry")
    parser.add_argument("--count", type=int, default=1000, help="readings to send")
    arguments = parser.parse_args()

    # With idempotence, a retry after a failover neither repeats nor reorders a reading.
    producer = Producer({"bootstrap.servers": arguments.bootstrap, "enable.idempotence": True})
    for _ in range(arguments.count):
        reading = {"speed_kmh": round(random.gauss(75, 8)), "fuel_percent": random.randrange(101)}
        producer.produce(arguments.topic, json.dumps(reading), key=f"truck-{random.randrange(40)}",
                         on_delivery=check_delivery)
        while len(producer) >= 10_000:
            producer.poll(1)
    producer.flush()
    print(f"{arguments.count} readings acknowledged")


if __name__ == "__main__":
    main()
