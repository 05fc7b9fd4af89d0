"""Transactions through librdkafka. `python3 -m suite.transaction_cases BOOTSTRAP TOPIC` measures
any Kafka cluster whose TOPIC has 24 partitions and no record."""

import statistics
import sys
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path

from confluent_kafka import Consumer, KafkaException, Producer, TopicPartition

from suite.cluster import TOPIC
from suite.disruption_cases import MAX_STALL_MS, copy_binary, upgrade_nodes
from suite.experiment import PARTITION_COUNT, Experiment
from suite.processes import BenchmarkError, poll_until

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


@dataclass
class CycleReport:
    # The monotonic start time in seconds and the milliseconds of each committed cycle.
    cycles: list[tuple[float, float]] = field(default_factory=list)
    abort_count: int = 0
    fatal_error_count: int = 0
    assignment_count: int = 0


def run_cycles(bootstrap: str, directory: Path, index: int) -> CycleReport:
    """Member index of its own group appends to the partition that it consumes, so that each cycle
    feeds the next. It creates the file index after one cycle, and ends once `stop` exists."""
    def count_assignment(*_: object) -> None:
        report.assignment_count += 1

    report = CycleReport()
    topic = f"cycles-{index}"
    producer = create_producer(bootstrap, topic)
    consumer = Consumer({"bootstrap.servers": bootstrap, "group.id": topic,
                         "enable.auto.commit": False, "auto.offset.reset": "earliest"})
    consumer.subscribe([topic], on_assign=count_assignment)
    message = None
    while not (directory / "stop").exists():
        start_time = time.monotonic()
        try:
            producer.begin_transaction()
            producer.produce(topic, VALUE)
            if message is not None:
                producer.send_offsets_to_transaction(
                    [TopicPartition(topic, 0, message.offset() + 1)],
                    consumer.consumer_group_metadata(), 60)
            producer.commit_transaction(60)
        except KafkaException as error:
            if not error.args[0].txn_requires_abort():
                report.fatal_error_count += 1
                break
            report.abort_count += 1
            producer.abort_transaction(60)
            continue
        report.cycles.append((start_time, 1000 * (time.monotonic() - start_time)))
        if (message := consumer.poll(60)) is None or message.error():
            raise BenchmarkError(f"the consumer of {topic} did not get the committed record")
        (directory / str(index)).touch()
    return report


def measure_roll(experiment: Experiment) -> None:
    """Commit stalls, aborts, fencing and rebalances of transactional consumers in a roll."""
    binary = copy_binary(experiment)
    indexes = range(6)
    with experiment.start_vrlog_cluster(0) as cluster, ProcessPoolExecutor(len(indexes)) as pool:
        for index in indexes:
            cluster.create_topic(f"cycles-{index}", 1)
        futures = [pool.submit(run_cycles, cluster.get_addresses(), cluster.directory, index)
                   for index in indexes]
        try:
            poll_until(lambda: all((cluster.directory / str(index)).exists() for index in indexes),
                       "the first cycle of each client")
            # The first commit of offsets opens a connection.
            time.sleep(1)
            steady_time = time.monotonic()
            time.sleep(experiment.duration_s / 2)
            roll_time = time.monotonic()
            for node_id in cluster.node_ids:
                upgrade_nodes(binary, cluster, node_id)
            time.sleep(1)
        finally:
            (cluster.directory / "stop").touch()
        reports = [future.result() for future in futures]
    cycles = [cycle for report in reports for cycle in report.cycles]
    steady_ms = [duration for start, duration in cycles if steady_time <= start < roll_time]
    rolled_ms = [duration for start, duration in cycles if start >= roll_time]
    for name, count in {
            "aborts": sum(report.abort_count for report in reports),
            "fenced or failed producers": sum(report.fatal_error_count for report in reports),
            "rebalances": sum(report.assignment_count - 1 for report in reports)}.items():
        experiment.record_value(name, count, ("<=", 0))
    experiment.record_value("steady transaction p50, ms", statistics.median(steady_ms))
    experiment.record_value("longest steady transaction, ms", max(steady_ms))
    experiment.record_value("transaction p99.9, ms", statistics.quantiles(rolled_ms, n=1000)[-1])
    experiment.record_value("longest transaction, ms", max(rolled_ms), ("<=", MAX_STALL_MS))


if __name__ == "__main__":
    print(measure_cluster(sys.argv[1], sys.argv[2], 5))
