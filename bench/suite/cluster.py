"""Three brokers on loopback, each on its own CPUs."""

import json
import os
import shlex
import shutil
from abc import ABC, abstractmethod
from dataclasses import dataclass, field
from datetime import datetime
from pathlib import Path
from typing import Any

from suite.processes import (capture_output, pin_command, poll_until, read_cpu_seconds,
                             read_peak_resident_mib)
from suite.security import SecurityFiles
from suite.systemd import start_service

NODE_IDS = (1, 2, 3)
CONTROL_GROUP = "0-0"
TOPIC = "bench"


@dataclass(frozen=True)
class System:
    """A broker's binary and configuration: one column of the results."""

    name: str
    cluster_class: type["Cluster"]
    binary: Path
    settings: dict[str, str] = field(default_factory=dict)


class Cluster(ABC):
    # The --driver of vrlog-bench.
    driver: str
    min_warmup_s = 0

    def __init__(self, system: System, directory: Path, base_port: int, cpus_per_node: int,
                 node_count: int = len(NODE_IDS)) -> None:
        """The nodes take the first CPUs and the generator the others. With too few, they share."""
        self.system = system
        self.directory = directory
        self.base_port = base_port
        self.cpus_per_node = cpus_per_node
        self.cpus = sorted(os.sched_getaffinity(0))
        self.node_ids = range(1, node_count + 1)

    @property
    def generator_cpus(self) -> list[int]:
        return self.cpus[len(self.node_ids) * self.cpus_per_node:] or self.cpus

    def get_node_cpus(self, node_id: int) -> list[int]:
        indexes = range((node_id - 1) * self.cpus_per_node, node_id * self.cpus_per_node)
        return [self.cpus[index % len(self.cpus)] for index in indexes]

    def get_client_port(self, node_id: int) -> int:
        return self.base_port + 3 * (node_id - 1)

    def get_addresses(self, port_offset: int = 0) -> str:
        return ",".join(f"127.0.0.1:{self.get_client_port(node_id) + port_offset}"
                        for node_id in self.node_ids)

    def get_data_directory(self, node_id: int) -> Path:
        return self.directory / f"node-{node_id}" / "data"

    def read_cpu_seconds(self) -> float:
        """Omits nodes that have been killed."""
        return sum(read_cpu_seconds(pid) for pid in self.list_pids()
                   if Path(f"/proc/{pid}").exists())

    def read_peak_resident_mib(self) -> float:
        return max(map(read_peak_resident_mib, self.list_pids()))

    def read_allocated_bytes(self, node_id: int) -> int:
        return int(capture_output("du", "-sB1", self.get_data_directory(node_id)).split()[0])

    def restart_with_cold_cache(self) -> None:
        self.stop_nodes()
        for path in filter(Path.is_file, self.directory.glob("node-*/data/**/*")):
            with path.open("rb") as file:
                os.fdatasync(file)
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        self.start_nodes()

    def get_client_flags(self) -> dict[str, object]:
        """Returns the options with which vrlog-bench connects."""
        return {"driver": self.driver, "bootstrap": self.get_addresses(), "topic": TOPIC}

    @abstractmethod
    def start_nodes(self) -> None:
        """Returns when the cluster is ready."""

    @abstractmethod
    def stop_nodes(self) -> None:
        """Keeps their data."""

    @abstractmethod
    def list_pids(self) -> list[int]:
        """Returns the process IDs of the running nodes, in order."""

    @abstractmethod
    def create_topic(self, name: str, partition_count: int) -> None:
        """Returns when every partition has a leader."""


class VrlogCluster(Cluster):
    driver = "kafka"

    @property
    def is_secure(self) -> bool:
        return self.system.settings.get("secure") == "true"

    def get_client_flags(self) -> dict[str, object]:
        flags = super().get_client_flags()
        if self.is_secure:
            flags.update(SecurityFiles(self.directory).get_client_flags())
        return flags

    def run_admin(self, *arguments: object) -> str:
        if self.is_secure:
            arguments += SecurityFiles(self.directory).get_admin_options()
        return capture_output(*pin_command(self.generator_cpus, self.system.binary, *arguments,
                                           "--admin", self.get_addresses(2)))

    def run_dev(self, cpus: list[int], command: str, *arguments: object) -> None:
        capture_output(*pin_command(cpus, self.system.binary, "dev", command,
                                    "--dir", self.directory, *arguments))

    def start_nodes(self) -> None:
        settings = dict(self.system.settings)
        uses_systemd = settings.pop("systemd", None) == "true"
        rack_options = ("--racks", settings.pop("racks")) if "racks" in settings else ()
        # A new node chooses its shard count from its affinity.
        cpus = self.cpus if self.get_data_directory(1).exists() else self.get_node_cpus(1)
        self.run_dev(cpus, "up", "--base-port", self.base_port, "--nodes", len(self.node_ids),
                     *rack_options,
                     *("--secure" if key == "secure" and self.is_secure else f"--set={key}={value}"
                       for key, value in settings.items()))
        if self.is_secure:
            SecurityFiles(self.directory).create_user(self.run_admin, [TOPIC])
        if uses_systemd:
            self.restart_under_systemd()
        for node_id, pid in zip(self.node_ids, self.list_pids()):
            cpu_list = ",".join(map(str, self.get_node_cpus(node_id)))
            capture_output("taskset", "--all-tasks", "--pid", "--cpu-list", cpu_list, pid)

    def restart_under_systemd(self) -> None:
        self.stop_nodes()
        for node_id in self.node_ids:
            start_service(self.directory / f"node-{node_id}")
        # No node is stopped, so this only waits until the cluster is ready.
        self.run_dev(self.cpus, "up")

    def stop_nodes(self) -> None:
        if self.get_data_directory(1).exists():
            self.run_dev(self.cpus, "down")

    def restart_with_cold_cache(self) -> None:
        super().restart_with_cold_cache()
        # A client that starts earlier has its requests forwarded until it refreshes its metadata.
        poll_until(lambda: all(partition["leader"] == partition["replicas"][0]
                               for partition in self.list_partitions()), "the primaries to return")

    def list_pids(self) -> list[int]:
        paths = (self.directory / f"node-{node_id}/pid" for node_id in self.node_ids)
        return [int(path.read_text()) for path in paths if path.exists()]

    def create_topic(self, name: str, partition_count: int) -> None:
        self.run_admin("topic", "create", name, "--partitions", partition_count,
                       "--replicas", min(len(self.node_ids), len(NODE_IDS)), "--timeout", "5m")

    def wipe_node(self, node_id: int) -> None:
        self.run_dev(self.generator_cpus, "stop", node_id)
        shutil.rmtree(self.get_data_directory(node_id))
        self.get_data_directory(node_id).mkdir()
        self.wait_until_out_of_sync(node_id)

    def wait_until_out_of_sync(self, node_id: int) -> None:
        poll_until(lambda: self.count_in_sync_replicas() == {len(NODE_IDS) - 1},
                   f"node {node_id} to leave the in-sync lists")

    def rebuild_node(self, node_id: int) -> None:
        self.run_dev(self.get_node_cpus(node_id), "start", node_id)
        poll_until(lambda: self.count_in_sync_replicas() == {len(NODE_IDS)},
                   f"node {node_id} to catch up", timeout_s=600)

    def count_in_sync_replicas(self) -> set[int]:
        """Returns the distinct lengths of the in-sync lists of all partitions."""
        return {len(partition["in_sync_replicas"]) for partition in self.list_partitions()}

    def list_partitions(self) -> Any:
        return json.loads(self.run_admin("topic", "describe", TOPIC, "--json"))["partitions"]

    def list_led_views(self) -> list[tuple[float, str, int]]:
        """Returns the Unix time, group and primary of each view that its primary started."""
        return sorted((start_time, fields["group"], node_id) for node_id in self.node_ids
                      for start_time, fields in self.read_log_events(node_id, "view_started")
                      if fields["primary"] == str(node_id))

    def read_log_events(self, node_id: int, event: str) -> list[tuple[float, dict[str, str]]]:
        """Returns the Unix time and the fields of each line of the node's log with that event."""
        lines = (self.directory / f"node-{node_id}/node.log").read_text().splitlines()
        events = (dict(field.split("=", 1) for field in shlex.split(line) if "=" in field)
                  for line in lines if f" event={event} " in f"{line} ")
        return [(datetime.fromisoformat(fields["time"]).timestamp(), fields) for fields in events]
