#!/usr/bin/python3
"""Reports speeding trucks. Several copies share the partitions, and resume after a restart."""

import argparse
import json
import sys

from confluent_kafka import Consumer

SPEED_LIMIT_KMH = 90


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--bootstrap", default="127.0.0.1:9092")
    parser.add_argument("--topic", default="telemetry")
    parser.add_argument("--count", type=int, help="exit after this many readings")
    arguments = parser.parse_args()

    consumer = Consumer({"bootstrap.servers": arguments.bootstrap, "group.id": "speed-alerts",
                         "auto.offset.reset": "earliest", "enable.auto.offset.store": False})
    consumer.subscribe([arguments.topic])
    reading_count = 0
    try:
        while reading_count != arguments.count:
            if (message := consumer.poll(1)) is None:
                continue
            if message.error():
                sys.exit(f"cannot read topic={arguments.topic}: {message.error()}")
            speed_kmh = json.loads(message.value())["speed_kmh"]
            if speed_kmh > SPEED_LIMIT_KMH:
                print(f"{message.key().decode()} drives at {speed_kmh} km/h")
            # Only processed readings are committed, so a crash skips none.
            consumer.store_offsets(message)
            reading_count += 1
    except KeyboardInterrupt:
        pass
    finally:
        consumer.close()
    print(f"{reading_count} readings processed")


if __name__ == "__main__":
    main()
