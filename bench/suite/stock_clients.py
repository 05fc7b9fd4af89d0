"""What kafka-python and kafkajs experience, through the drivers of the conformance tests."""

import statistics
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

from harness.clients.kafka_clients import Driver, build_driver
from suite.cluster import NODE_IDS
from suite.disruption_cases import PEAK_LOAD, copy_binary, upgrade_nodes
from suite.experiment import Experiment
from suite.processes import BenchmarkError, poll_until

CLIENTS = ("kafka-python", "kafkajs")
# The kafkajs driver has one request in flight.
SEND_INTERVAL_S = 0.01


def send_values(producers: list[Driver], stop_event: threading.Event) -> None:
    """Each value is a key character and its scheduled time."""
    scheduled_time = time.monotonic()
    while not stop_event.wait(scheduled_time - time.monotonic()):
        key = chr(ord("a") + round(scheduled_time / SEND_INTERVAL_S) % 26)
        for producer in producers:
            producer.write_lines([f"{key}{scheduled_time}"])
        scheduled_time += SEND_INTERVAL_S


def list_latencies_ms(driver: Driver, start_time: float, end_time: float) -> list[float]:
    times = ((float(event["value"][1:]), event["time"]) for event in driver.events
             if "value" in event)
    return [1000 * (completion_time - scheduled_time) for scheduled_time, completion_time in times
            if start_time <= scheduled_time < end_time]


def record_client(experiment: Experiment, client: str, producer: Driver, consumer: Driver,
                  phase_times: list[float]) -> None:
    """phase_times holds the start of the steady phase, the start of the roll and its end."""
    producer.finish_process()
    poll_until(lambda: set(producer.get_records()) <= set(consumer.get_records()),
               f"{client} to read every acknowledged record")
    values = [value for _, _, value in consumer.get_records()]
    if len(values) != len(set(values)):
        raise BenchmarkError(f"{client} read {len(values) - len(set(values))} duplicates")
    failures = producer.get_events("failed") + consumer.get_events("failed")
    experiment.record_value(f"{client}: errors", len(failures), ("<=", 0))
    experiment.record_value(f"{client}: rebalances", sum(
        event["time"] > phase_times[1] for event in consumer.get_events("assigned")), ("<=", 0))
    for role, driver in (("append", producer), ("consumer", consumer)):
        steady, affected = (list_latencies_ms(driver, *phase_times[index:index + 2])
                            for index in (0, 1))
        steady_p99, p99 = (statistics.quantiles(latencies, n=100, method="inclusive")[-1]
                           for latencies in (steady, affected))
        experiment.record_value(f"{client}: {role} p99 / steady p99", p99 / steady_p99, ("<=", 2))
        experiment.record_value(f"{client}: {role} max, ms", max(affected), ("<=", 25))
        experiment.record_value(f"{client}: {role} steady max, ms", max(steady))


def measure_client_roll(experiment: Experiment) -> None:
    """A roll as kafka-python and kafkajs see it, beside the load of the case roll."""
    def start_driver(client: str, *arguments: str) -> Driver:
        driver = Driver([*build_driver(client, experiment.data_directory / "drivers"), *arguments],
                        {"KAFKA_BOOTSTRAP": cluster.get_addresses(), "KAFKA_SECURITY": "null"})
        cleanup.callback(driver.kill_process)
        return driver

    def roll_nodes() -> None:
        poll_until(lambda: all(map(Driver.get_records, consumers)), "the consumers to start")
        # A consumer that has just joined its group has a backlog.
        time.sleep(0.5)
        phase_times.append(time.monotonic())
        time.sleep(experiment.duration_s)
        phase_times.append(time.monotonic())
        for node_id in NODE_IDS:
            upgrade_nodes(binary, cluster, node_id)
        phase_times.append(time.monotonic())

    binary = copy_binary(experiment)
    phase_times: list[float] = []
    stop_event = threading.Event()
    with experiment.start_vrlog_cluster() as cluster, ExitStack() as cleanup:
        for client in CLIENTS:
            cluster.create_topic(client, 6)
        producers = [start_driver(name, "produce_records", name, "none") for name in CLIENTS]
        consumers = [start_driver(name, "consume_records", name, name) for name in CLIENTS]
        with ThreadPoolExecutor(1) as executor:
            sender = executor.submit(send_values, producers, stop_event)
            try:
                experiment.run_load(cluster, roll_nodes, **PEAK_LOAD)
            finally:
                stop_event.set()
            sender.result()
        for client, producer, consumer in zip(CLIENTS, producers, consumers):
            record_client(experiment, client, producer, consumer, phase_times)
