"""A local cluster, optionally with a private network and one file system for each node."""

import contextlib
import json
import ssl
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from harness.admin_http import send_request
from harness.cluster import Cluster, destroy_cluster
from harness.commands import VRLOG, wait_until
from harness.faults import namespaces, network, security
from harness.faults.loop_disk import EXT4, LoopDisk
from harness.ports import reserve_ports

# With these values, seconds of load wrap the WAL, write checkpoints, reserve offsets, scrub
# segments and force state transfers.
SETTINGS = {"profile": "small", "shard_count": 2, "entry_cache_size": "256KiB",
            "offset_block_size": 16384, "checkpoint_interval": "3s", "digest_interval": "2s",
            "scrub_interval": "2s", "scrub_rate": "4MiB", "min_free_space": "16MiB"}


def call_operation(address: str, tls_context: ssl.SSLContext | None, operation: str,
                   **arguments: object) -> Any:
    """Returns the response, which may be an error object."""
    return json.loads(send_request(address, "POST", f"/v1/{operation}", tls_context,
                                   body=json.dumps(arguments),
                                   headers={"Content-Type": "application/json"})[1])


class FaultCluster(Cluster):
    def __init__(self, directory: Path, base_port: int) -> None:
        super().__init__(directory, base_port)
        self.disks: dict[int, LoopDisk] = {}
        self.history_path = directory / "history.jsonl"

    @property
    def tls_context(self) -> ssl.SSLContext | None:
        return security.get_tls_context(self.tls_directory)

    def call_node(self, node_id: int, operation: str, **arguments: object) -> Any:
        return call_operation(self.get_admin_address(node_id), self.tls_context, operation,
                              **arguments)

    def get_node_status(self, node_id: int) -> Any:
        return self.call_node(node_id, "node.status")

    def get_format_floor(self) -> int:
        return int(self.query_admin("upgrade", "status")["format_floor"])

    def list_replicas(self, node_id: int, topic: str) -> list[Any]:
        return [replica for replica in self.call_node(node_id, "node.status")["replicas"]
                if replica["topic"] == topic]

    def get_primary(self, topic: str) -> int:
        """Returns the primary of partition 0, which has the most load."""
        def find_primary() -> int:
            return self.query_admin("topic", "describe", topic)["partitions"][0]["leader"] or 0

        return wait_until(find_primary, "a primary")

    def has_primary(self, node_ids: list[int], topic: str) -> bool:
        return any(replica["partition"] == 0 and replica["role"] == "primary"
                   for node_id in node_ids for replica in self.list_replicas(node_id, topic))

    def is_running(self, node_id: int) -> bool:
        try:
            return Path(f"/proc/{self.get_pid(node_id)}/exe").exists()
        except FileNotFoundError:
            return False

    def start_node(self, node_id: int) -> None:
        group_id = network.BASE_GROUP_ID + node_id if namespaces.has_private_network() else None
        self.run_dev("start", node_id, group=group_id)

    def start_nodes(self, node_ids: list[int]) -> None:
        with ThreadPoolExecutor(len(node_ids)) as executor:
            list(executor.map(self.start_node, node_ids))

    def verify_replicas(self) -> None:
        """Asks the last node, which runs the current build in a cluster of mixed releases."""
        self.run_admin("cluster", "verify", node_id=self.node_ids[-1])

    def is_recovered(self) -> bool:
        for node_id in self.node_ids:
            assert self.is_running(node_id), f"node {node_id}: {self.read_log(node_id)[-2000:]}"
            try:
                status = self.call_node(node_id, "node.status")
            except ConnectionError:
                # A node that learns of its disk's rollback restarts within its process.
                return False
            # Only a node that has registered is past that restart.
            if not status.get("is_ready") or not status["is_registered"] or any(
                    replica["role"] not in ("primary", "backup") or replica["is_damaged"]
                    for replica in status["replicas"]):
                return False
        status = self.call_node(1, "cluster.status")
        return bool(status.get("is_healthy") and status["moving_group_count"] == 0)

    def wait_until_recovered(self) -> None:
        """Returns once every replica is a voting member, undamaged and caught up."""
        try:
            wait_until(self.is_recovered, "recovery", 120)
        except AssertionError as error:
            error.add_note(self.run_admin("cluster", "status", expected_status=None).stdout)
            for node_id in self.node_ids:
                error.add_note(
                    self.run_admin("node", "status", node_id=node_id, expected_status=None).stdout)
            raise


@contextlib.contextmanager
def run_cluster(directory: Path, node_count: int = 3, rack_count: int | None = None,
                has_private_network: bool = False, disk_size: int = 0, binary: Path = VRLOG,
                is_secure: bool = False, mkfs_command: tuple[str, ...] = EXT4,
                **settings: object) -> Iterator[FaultCluster]:
    """A disk_size above 0 mounts a LoopDisk on each data directory.

    is_secure requires TLS on every listener, and SASL of Kafka clients. A setting of None keeps
    the node's default.
    """
    with contextlib.ExitStack() as cleanup:
        if has_private_network:
            cleanup.enter_context(namespaces.enter_network_namespace())
        cluster = FaultCluster(directory, cleanup.enter_context(reserve_ports(100)))
        for node_id in range(1, node_count + 1) if disk_size else ():
            disk = LoopDisk(cluster.get_data_directory(node_id), disk_size, mkfs_command)
            cluster.disks[node_id] = disk
            cleanup.callback(disk.image_path.unlink)
            cleanup.callback(disk.unmount)
            disk.mount()
        cleanup.callback(destroy_cluster, cluster)
        cluster.run_dev("up", "--nodes", node_count, "--racks", rack_count or node_count,
                        "--base-port", cluster.base_port, "--binary", binary,
                        *(["--secure"] if is_secure else []),
                        *(f"--set={key}={value}" for key, value in (SETTINGS | settings).items()
                          if value is not None))
        if is_secure:
            security.create_user(cluster)
        if has_private_network:
            cluster.run_dev("kill", *cluster.node_ids)
            network.mark_connections(cluster.node_ids)
            cluster.start_nodes(cluster.node_ids)
            cluster.wait_until_recovered()
        yield cluster
