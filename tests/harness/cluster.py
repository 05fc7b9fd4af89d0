"""A local cluster of real processes, managed through `vrlog dev`."""

import json
import re
import shutil
from pathlib import Path
from typing import Any

from harness.commands import VRLOG, CommandResult, run_command, wait_until

CRASH_PATTERN = re.compile(r"^.*(?:: CHECK\(|Sanitizer|runtime error:|terminate called).*$", re.M)


class Cluster:
    """Nodes count from 1. Methods pass **options to run_command."""

    def __init__(self, directory: Path, base_port: int) -> None:
        self.directory = directory
        self.base_port = base_port
        # Exists in a cluster that was created with --secure.
        self.tls_directory = directory / "tls"

    @property
    def node_ids(self) -> list[int]:
        return sorted(int(path.name.split("-")[1]) for path in self.directory.glob("node-*"))

    @property
    def bootstrap(self) -> str:
        return ",".join(map(self.get_kafka_address, self.node_ids))

    @property
    def admin(self) -> str:
        return ",".join(map(self.get_admin_address, self.node_ids))

    def get_host(self, node_id: int) -> str:
        return "127.0.0.1"

    def get_kafka_port(self, node_id: int) -> int:
        """The peer and admin ports are the next two."""
        return self.base_port + 3 * (node_id - 1)

    def get_kafka_address(self, node_id: int) -> str:
        return f"{self.get_host(node_id)}:{self.get_kafka_port(node_id)}"

    def get_peer_address(self, node_id: int) -> str:
        return f"{self.get_host(node_id)}:{self.get_kafka_port(node_id) + 1}"

    def get_admin_address(self, node_id: int) -> str:
        return f"{self.get_host(node_id)}:{self.get_kafka_port(node_id) + 2}"

    def get_node_directory(self, node_id: int) -> Path:
        """It holds node.toml, node.log, pid, data/ and the link vrlog."""
        return self.directory / f"node-{node_id}"

    def get_data_directory(self, node_id: int) -> Path:
        return self.get_node_directory(node_id) / "data"

    def get_pid(self, node_id: int) -> int:
        return int((self.get_node_directory(node_id) / "pid").read_text())

    def get_running_binary(self, node_id: int) -> Path:
        return Path(f"/proc/{self.get_pid(node_id)}/exe").resolve()

    def read_log(self, node_id: int) -> str:
        path = self.get_node_directory(node_id) / "node.log"
        return path.read_text(errors="replace") if path.exists() else ""

    def run_dev(self, command: str, *arguments: object, **options: Any) -> CommandResult:
        """For example run_dev("kill", 1, 2) or run_dev("roll", "--binary", path)."""
        return run_command(VRLOG, "dev", command, "--dir", self.directory, *arguments, **options)

    def run_admin(self, *arguments: object, node_id: int | None = None,
                  **options: Any) -> CommandResult:
        """Runs a vrlog command with --admin set to node_id, or else to all nodes."""
        address = self.get_admin_address(node_id) if node_id else self.admin
        if self.tls_directory.exists():
            arguments += ("--tls-ca-file", self.tls_directory / "ca.crt",
                          "--tls-certificate-file", self.tls_directory / "admin.crt")
        return run_command(VRLOG, *arguments, "--admin", address, **options)

    def query_admin(self, *arguments: object, **options: Any) -> Any:
        """Like run_admin, but returns the output of --json."""
        return json.loads(self.run_admin(*arguments, "--json", **options).stdout)

    def create_topic(self, name: str, partition_count: int = 1, replica_count: int = 3,
                     config: dict[str, object] | None = None) -> None:
        """Returns once every partition has a primary."""
        self.run_admin("topic", "create", name, "--partitions", partition_count,
                       "--replicas", replica_count,
                       *(f"--config={key}={value}" for key, value in (config or {}).items()))

    def list_partitions(self, topic: str) -> Any:
        return self.query_admin("topic", "describe", topic)["partitions"]

    def list_members(self, topic: str) -> list[list[int]]:
        """Returns the sorted node IDs of each partition's replicas."""
        return [sorted(partition["replicas"]) for partition in self.list_partitions(topic)]

    def wait_for_status(self, **expected: object) -> Any:
        """Returns the first `cluster status` that has the expected values."""
        def get_matching_status() -> Any:
            status = self.query_admin("cluster", "status")
            return status if expected.items() <= status.items() else None

        return wait_until(get_matching_status, f"cluster status {expected}")

    def wait_for_moves(self) -> Any:
        return self.wait_for_status(is_healthy=True, moving_group_count=0)

    def wait_until_healthy(self) -> None:
        """Unlike wait_for_status, it accepts any exit status of the command."""
        def is_healthy() -> bool:
            return bool(self.query_admin("cluster", "status", expected_status=None)["is_healthy"])

        wait_until(is_healthy, "a healthy cluster")

    def get_node_status(self, node_id: int) -> Any:
        return self.query_admin("node", "status", node_id=node_id)

    def wait_until_idle(self, node_ids: list[int] | None = None) -> None:
        """Returns once the nodes, by default all, have the same metadata and no pending work.

        No client may append meanwhile. A node of release 1.5.0 only has to be ready.
        """
        pending_work: dict[int, str] = {}

        def is_idle() -> bool:
            try:
                statuses = list(map(self.get_node_status, node_ids or self.node_ids))
            except ConnectionError:
                # A node that learns of its disk's rollback restarts within its process.
                return False
            if any("error" in status for status in statuses):
                return False
            version = max(status["metadata_version"] for status in statuses)
            for status in statuses:
                is_current = status["is_registered"] and status["metadata_version"] == version
                pending_work[status["node_id"]] = (
                    status.get("pending_work", status["waiting_for"])
                    or ("" if is_current else f"it is not registered at metadata {version=}"))
            return not any(pending_work.values())

        try:
            wait_until(is_idle, "idle nodes", 120)
        except AssertionError as error:
            error.add_note(f"{pending_work=}")
            raise

    def wipe_node(self, node_id: int) -> None:
        self.run_dev("kill", node_id)
        shutil.rmtree(self.get_data_directory(node_id))
        self.get_data_directory(node_id).mkdir()

    def run_client(self, *arguments: object, **options: Any) -> CommandResult:
        """Runs a vrlog command with --bootstrap."""
        return run_command(VRLOG, *arguments, "--bootstrap", self.bootstrap, **options)

    def produce_lines(self, topic: str, lines: list[str], *arguments: object) -> None:
        self.run_client("produce", topic, *arguments,
                        input_text="".join(f"{line}\n" for line in lines))

    def consume_lines(self, topic: str, *arguments: object) -> list[str]:
        return self.run_client("consume", topic, *arguments).stdout.splitlines()


def destroy_cluster(cluster: Cluster) -> None:
    """Kills the nodes, deletes their data, and fails if a log shows a crash."""
    if not cluster.node_ids:
        return
    cluster.run_dev("kill", *cluster.node_ids)
    crash_lines = []
    for node_id in cluster.node_ids:
        directory = cluster.get_node_directory(node_id)
        shutil.rmtree(directory / "data", ignore_errors=True)
        log = cluster.read_log(node_id)
        print(f"==> {directory}/node.log <==", *log.splitlines()[-15:], sep="\n")
        crash_lines += CRASH_PATTERN.findall(log)
    assert not crash_lines
