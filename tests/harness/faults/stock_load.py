"""Open-loop producers and consumer groups of one client library, at its default settings."""

import contextlib
import itertools
import os
import struct
import subprocess
import sys
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path

from kafka.admin import KafkaAdminClient

from harness.commands import wait_until
from harness.current_librdkafka import build_current_librdkafka
from harness.faults.cluster import FaultCluster
from harness.faults.security import PASSWORD, USER_NAME

# Scheduled time, producer, partition, offset and completion time. Times are time.monotonic_ns().
SAMPLE = struct.Struct(">qiiqq")
DRAIN_TIMEOUT_SECONDS = 120


@dataclass(frozen=True)
class Library:
    # It is also the name of the library's topic.
    name: str
    command: list[str]
    environment: dict[str, str] = field(default_factory=dict)


def make_java_library(classpath: str) -> Library:
    return Library("java", ["java", "-Xmx512m", "-XX:+UseSerialGC", "-cp", classpath,
                            "-Dorg.slf4j.simpleLogger.showDateTime=true",
                            str(Path(__file__).with_name("StockClient.java"))])


def list_libraries() -> list[Library]:
    """Includes the Java client if VRLOG_KAFKA_CLASSPATH names it and its dependencies."""
    command = [sys.executable, "-P", str(Path(__file__).with_name("stock_client.py"))]
    libraries = [
        Library("librdkafka-system", command),
        Library("librdkafka-current", command,
                {"LD_LIBRARY_PATH": str(build_current_librdkafka())})]
    if classpath := os.environ.get("VRLOG_KAFKA_CLASSPATH"):
        libraries.append(make_java_library(classpath))
    return libraries


def make_security_config(cluster: FaultCluster, library: Library) -> dict[str, object]:
    if not cluster.tls_context:
        return {}
    config = {"security.protocol": "SASL_SSL", "sasl.mechanism": "SCRAM-SHA-256"}
    ca_path = cluster.tls_directory / "ca.crt"
    if not library.name.startswith("java"):
        return {**config, "ssl.ca.location": ca_path, "sasl.username": USER_NAME,
                "sasl.password": PASSWORD}
    return {**config, "ssl.truststore.type": "PEM", "ssl.truststore.location": ca_path,
            "sasl.jaas.config": "org.apache.kafka.common.security.scram.ScramLoginModule required "
                                f'username="{USER_NAME}" password="{PASSWORD}";'}


def find_group_id(cluster: FaultCluster, prefix: str, coordinator_ids: list[int]) -> str:
    """Returns a group whose coordinator is one of coordinator_ids."""
    security_config = cluster.tls_context and {
        "security_protocol": "SASL_SSL", "ssl_context": cluster.tls_context,
        "sasl_mechanism": "PLAIN", "sasl_plain_username": USER_NAME,
        "sasl_plain_password": PASSWORD}
    with contextlib.closing(KafkaAdminClient(bootstrap_servers=cluster.bootstrap,
                                             **(security_config or {}))) as client:
        coordinators = client._find_coordinator_ids([f"{prefix}-{index}" for index in range(100)])
    return next(str(group) for group, node_id in coordinators.items() if node_id in coordinator_ids)


@dataclass(frozen=True)
class Client:
    process: subprocess.Popen[bytes]
    # Its files have this path with the suffixes .samples, .events and .log.
    path: Path
    # Empty for a producer.
    group_id: str

    def list_events(self, name: str) -> list[tuple[int, str]]:
        lines = self.path.with_suffix(".events").read_text().split("\n")[:-1]
        return [(int(line.split()[1]), line) for line in lines if line.startswith(name)]

    def is_active(self) -> bool:
        assert self.process.poll() is None, self.path.with_suffix(".log").read_text()[-2000:]
        return bool(self.list_events("active"))

    def count_samples(self) -> int:
        return self.path.with_suffix(".samples").stat().st_size // SAMPLE.size


def read_samples(clients: list[Client]) -> Iterator[tuple[int, ...]]:
    for client in clients:
        content = client.path.with_suffix(".samples").read_bytes()
        yield from SAMPLE.iter_unpack(content[:len(content) - len(content) % SAMPLE.size])


def list_latencies_ms(clients: list[Client], start_ns: int, end_ns: int) -> list[float]:
    """Returns the sorted latencies of the records that were scheduled in [start_ns, end_ns).

    A record that a group reads again after a rebalance counts once.
    """
    latencies: dict[tuple[str, int, int], float] = {}
    for client in clients:
        for scheduled_time, producer, _, _, completion_time in read_samples([client]):
            if start_ns <= scheduled_time < end_ns:
                key = (client.group_id, producer, scheduled_time)
                latency = (completion_time - scheduled_time) / 1e6
                latencies[key] = min(latency, latencies.get(key, latency))
    return sorted(latencies.values())


class StockLoad(contextlib.ExitStack):
    """Its exit kills the clients."""

    def __init__(self, cluster: FaultCluster, library: Library) -> None:
        super().__init__()
        self.cluster = cluster
        self.library = library
        self.producers: list[Client] = []
        self.groups: dict[str, list[Client]] = {}

    @property
    def consumers(self) -> list[Client]:
        return list(itertools.chain(*self.groups.values()))

    def start_client(self, rate: int, config: dict[str, object]) -> Client:
        index = len(self.producers + self.consumers)
        path = self.cluster.directory / f"{self.library.name}-{index}"
        config = {"bootstrap.servers": self.cluster.bootstrap,
                  **make_security_config(self.cluster, self.library), **config}
        with (path.with_suffix(".events").open("w") as events,
              path.with_suffix(".log").open("w") as log):
            process = self.enter_context(subprocess.Popen(
                [*self.library.command, self.library.name, str(rate), path.with_suffix(".samples"),
                 *(f"{key}={value}" for key, value in config.items())],
                stdin=subprocess.PIPE, stdout=events, stderr=log,
                env=os.environ | self.library.environment))
        self.callback(process.kill)
        return Client(process, path, str(config.get("group.id", "")))

    def start_producer(self, rate: int, config: dict[str, object] | None = None) -> None:
        self.producers.append(
            self.start_client(rate, {"enable.idempotence": "true", **(config or {})}))

    def start_consumer(self, group_id: str, config: dict[str, object] | None = None) -> None:
        self.groups.setdefault(group_id, []).append(self.start_client(
            0, {"group.id": group_id, "auto.offset.reset": "earliest", **(config or {})}))

    def wait_until_active(self) -> None:
        wait_until(lambda: all(map(Client.is_active, self.producers + self.consumers)),
                   f"the first record of each {self.library.name} client")

    def list_events(self, name: str, start_ns: int = 0) -> list[str]:
        return [line for client in self.producers + self.consumers
                for event_time, line in client.list_events(name) if event_time >= start_ns]

    def stop_producers(self) -> None:
        for client in self.producers:
            client.process.communicate(timeout=DRAIN_TIMEOUT_SECONDS)
            assert client.process.returncode == 0, client.path.with_suffix(".log").read_text()

    def check_records(self, is_order_checked: bool = True) -> None:
        """Each group must read the acknowledged records, each at one offset and in their order."""
        acknowledged_offsets = {sample[:3]: sample[3] for sample in read_samples(self.producers)}
        for group_id, members in self.groups.items():
            def read_all_records() -> set[tuple[int, ...]] | None:
                if sum(map(Client.count_samples, members)) < len(acknowledged_offsets):
                    return None
                records = {sample[:4] for sample in read_samples(members)}
                return records if len(records) >= len(acknowledged_offsets) else None

            records = wait_until(read_all_records, f"{group_id} to read", DRAIN_TIMEOUT_SECONDS)
            assert records and len(records) == len(acknowledged_offsets), f"{group_id}: duplicates"
            last_offsets: dict[tuple[int, ...], int] = {}
            for record in sorted(records):
                # librdkafka reports no offset for a batch that a later one acknowledged.
                assert acknowledged_offsets[record[:3]] in (record[3], -1), f"moved: {record}"
                is_in_order = last_offsets.get(record[1:3], -1) < record[3]
                assert is_in_order or not is_order_checked, f"reordered: {record}"
                last_offsets[record[1:3]] = record[3]
