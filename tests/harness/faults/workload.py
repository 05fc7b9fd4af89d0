"""Background load from stock Kafka clients, with a checked history."""

import functools
import itertools
import json
import math
import os
import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path
from typing import Any

from harness.commands import SOURCE_DIRECTORY, wait_until
from harness.faults.checker import PartitionHistory, find_violations
from harness.faults.client_context import Record, split_partition
from harness.faults.cluster import FaultCluster
from harness.faults.history import PRODUCERS, Append, HistoryWriter, parse_event, read_events
from harness.faults.produce_connection import TIMESTAMP, ProduceConnection

# A history that lacks the events of one of these clients would pass some checks trivially.
CLIENTS = (*PRODUCERS, "confluent-tail", "python-tail", "replay", "lister", "searcher",
           "committer", "member", "sampler")
MIN_PARALLEL_CHECK_SIZE = 100 << 20
IDLE_TOPIC_RATE = 1


def check_partition(history_path: Path, min_format_version: int, partition: str,
                    retention_seconds: float) -> list[str]:
    return find_violations(PartitionHistory(read_events(history_path, partition),
                                            retention_seconds, min_format_version))


class Workload:
    """Uses every topic of the cluster, from __enter__ to __exit__, which checks the history."""

    def __init__(self, cluster: FaultCluster, rate: float = 200, seed: int = 0,
                 idle_topic: str = "") -> None:
        """idle_topic gets IDLE_TOPIC_RATE records a second, and is read only at the end."""
        self.cluster = cluster
        self.history_path = cluster.history_path
        self.log_path = cluster.directory / "clients.log"
        self.retention_seconds = {
            f"{topic['name']}/{index}": float(topic["config"].get("retention.ms", math.inf)) / 1000
            for topic in cluster.query_admin("topic", "list")["topics"]
            for index in range(topic["partition_count"])}
        self.min_format_version = cluster.get_format_floor()
        self.idle_partitions = [partition for partition in self.retention_seconds
                                if split_partition(partition)[0] == idle_topic]
        self.partitions = [partition for partition in self.retention_seconds
                           if partition not in self.idle_partitions]
        self.context: dict[str, Any] = {
            "history_path": str(self.history_path), "bootstrap": cluster.bootstrap,
            "admin": cluster.admin, "partitions": self.partitions, "rate": rate, "seed": seed,
            "tls_directory": str(cluster.tls_directory)}

    def __enter__(self) -> "Workload":
        self.history_path.write_text("")
        contexts = [self.context]
        if self.idle_partitions:
            contexts.append({**self.context, "partitions": self.idle_partitions,
                             "rate": IDLE_TOPIC_RATE})
        with self.log_path.open("w") as log:
            self.process = subprocess.Popen(
                [sys.executable, "-m", "harness.faults.client_process", *map(json.dumps, contexts)],
                cwd=SOURCE_DIRECTORY / "tests", stdin=subprocess.PIPE, stderr=log)
        try:
            self.wait_for_events({*CLIENTS, *self.partitions}, 0, 0)
        except BaseException:
            self.kill_clients()
            raise
        return self

    def __exit__(self, exception_type: object, *_: object) -> None:
        try:
            if exception_type is None:
                self.finish_and_check()
        finally:
            self.kill_clients()

    def kill_clients(self) -> None:
        self.process.kill()
        self.process.wait()

    def try_append(self, node_id: int) -> bool:
        """Sends one record to events/0 through node_id, and returns whether it is acknowledged."""
        record = Record("events/0", f"probe:{time.monotonic_ns()}".encode(), b"probe", TIMESTAMP)
        start_time = time.monotonic()
        with ProduceConnection(self.cluster, node_id) as connection:
            connection.send_record(record.key, record.value)
            error, offset = connection.read_result()
        HistoryWriter(self.history_path).write_event(
            record.make_append(start_time, offset, str(error) if error else None))
        return error == 0

    def wait_for_progress(self) -> None:
        """Returns once each producer and each partition has acknowledged a new record."""
        self.wait_for_events({*PRODUCERS, *self.partitions}, self.history_path.stat().st_size,
                             time.monotonic())

    def wait_for_events(self, pending_names: set[str], position: int, start_time: float) -> None:
        def read_new_events() -> bool:
            assert self.process.poll() is None, self.log_path.read_text()[-4000:]
            while (line := file.readline()).endswith(b"\n"):
                # position may be inside a line.
                event = parse_event(line) if line.startswith(b"[") else None
                if isinstance(event, Append):
                    if (event.start_time > start_time and not event.error
                            and event.partition not in self.idle_partitions):
                        pending_names.difference_update((event.client, event.partition))
                elif event:
                    pending_names.discard(event.client)
            file.seek(-len(line), os.SEEK_CUR)
            return not pending_names

        with self.history_path.open("rb") as file:
            file.seek(position)
            try:
                wait_until(read_new_events, "progress", 120)
            except AssertionError as error:
                error.add_note(f"pending_names={sorted(pending_names)}")
                raise

    def finish_and_check(self) -> None:
        self.cluster.wait_until_recovered()
        self.wait_for_progress()
        self.process.communicate()
        assert self.process.returncode == 0, self.log_path.read_text()[-4000:]
        self.check_history()
        self.cluster.verify_replicas()

    def count_events(self) -> Counter[str]:
        return Counter(
            f"{event.client}: {event.error or 'acknowledged'}" if isinstance(event, Append)
            else type(event).__name__ for event in read_events(self.history_path))

    def check_history(self) -> None:
        is_large = self.history_path.stat().st_size >= MIN_PARALLEL_CHECK_SIZE
        with ProcessPoolExecutor(8) if is_large else ThreadPoolExecutor(1) as executor:
            violations = list(itertools.chain.from_iterable(executor.map(
                functools.partial(check_partition, self.history_path, self.min_format_version),
                self.retention_seconds, self.retention_seconds.values())))
        assert not violations, "\n".join([f"violations in {self.history_path}:", *violations])
