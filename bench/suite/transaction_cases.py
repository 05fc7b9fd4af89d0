"""Transactions through librdkafka. `python3 -m suite.transaction_cases BOOTSTRAP TOPIC` measures
any Kafka cluster whose TOPIC has 24 partitions and no record."""

import statistics
import sys
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from functools import partial

from confluent_kafka import Consumer, Producer, TopicPartition

from suite.cluster import TOPIC
from suite.experiment import PARTITION_COUNT, Experiment

VALUE = b"x" * 100
CYCLE_RATIO = "cycle p50 / append p50"


def create_producer(bootstrap: str, transactional_id: str | None) -> Producer:
    settings = {"bootstrap.servers": bootstrap, "linger.ms": 0, "socket.nagle.disable": True,
                "enable.idempotence": True}
    producer = Producer(settings | ({"transactional.id": transactional_id} if transactional_id
                                    else {}))
    if transactional_id:
        producer.init_transactions(60)
    return producer


def time_calls(action: Callable[[], None], duration_s: float) -> list[float]:
    """Returns the milliseconds of each call but the first, which opens the connections."""
    action()
    durations_ms = []
    end_time = time.monotonic() + duration_s
    while (start_time := time.monotonic()) < end_time:
        action()
        durations_ms.append(1000 * (time.monotonic() - start_time))
    return durations_ms


def time_appends(bootstrap: str, topic: str, duration_s: float) -> list[float]:
    producer = create_producer(bootstrap, None)

    def append_record() -> None:
        producer.produce(topic, VALUE, partition=0)
        producer.poll(60)

    return time_calls(append_record, duration_s)


def time_cycles(bootstrap: str, topic: str, duration_s: float) -> list[float]:
    """Each cycle consumes one record of partition 0, and commits its offset and one record."""
    producer = create_producer(bootstrap, "cycles")
    consumer = Consumer({"bootstrap.servers": bootstrap, "group.id": "cycles",
                         "enable.auto.commit": False})
    consumer.assign([TopicPartition(topic, 0, 0)])
    metadata = consumer.consumer_group_metadata()

    def run_cycle() -> None:
        message = consumer.poll(60)
        producer.begin_transaction()
        producer.produce(topic, message.value(), partition=1)
        producer.send_offsets_to_transaction([TopicPartition(topic, 0, message.offset() + 1)],
                                             metadata, 60)
        producer.commit_transaction(60)

    return time_calls(run_cycle, duration_s)


def count_transactions(bootstrap: str, topic: str, duration_s: float, index: int) -> int:
    producer = create_producer(bootstrap, f"rate-{index}")

    def run_transaction() -> None:
        producer.begin_transaction()
        for partition in (index, index + 1):
            producer.produce(topic, VALUE, partition=partition % PARTITION_COUNT)
        producer.commit_transaction(60)

    return len(time_calls(run_transaction, duration_s))


def measure_cluster(bootstrap: str, topic: str, duration_s: float) -> dict[str, float]:
    append_ms = statistics.median(time_appends(bootstrap, topic, duration_s))
    # The cycles are slower than the appends, whose records they consume.
    with ProcessPoolExecutor(PARTITION_COUNT) as executor:
        cycles_ms = executor.submit(time_cycles, bootstrap, topic, duration_s).result()
        count = sum(executor.map(partial(count_transactions, bootstrap, topic, duration_s),
                                 range(PARTITION_COUNT)))
    return {"append p50 (ms)": append_ms,
            "cycle p50 (ms)": statistics.median(cycles_ms),
            "cycle p99 (ms)": statistics.quantiles(cycles_ms, n=100)[-1],
            CYCLE_RATIO: statistics.median(cycles_ms) / append_ms,
            f"{PARTITION_COUNT} producers: transactions/s": count / duration_s}


def measure_transactions(experiment: Experiment) -> None:
    """A cycle of consume, produce and commit against one append, and transactions a second."""
    with experiment.start_cluster() as cluster:
        values = measure_cluster(cluster.get_addresses(), TOPIC, experiment.duration_s)
    for name, value in values.items():
        experiment.record_value(name, value, ("<=", 6) if name == CYCLE_RATIO else None)


if __name__ == "__main__":
    print(measure_cluster(sys.argv[1], sys.argv[2], 5))
