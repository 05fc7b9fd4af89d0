"""A cluster whose nodes each have a network namespace, so that they can fail like machines.

The caller and its clients are in one more namespace, which holds the bridge between them.
"""

import contextlib
import json
import os
import signal
from collections.abc import Iterator
from pathlib import Path
from typing import BinaryIO

from harness.admin_http import read_metrics
from harness.cluster import destroy_cluster
from harness.commands import VRLOG, run_command
from harness.faults import namespaces, security
from harness.faults.cluster import FaultCluster
from harness.reboot import clear_machine_memory

SUBNET = "192.0.2"
BASE_PORT = 9092


def run_ip_commands(*commands: str) -> None:
    assert namespaces.has_private_network(), "changes of links need enter_network_namespace"
    run_command("ip", "-batch", "-", input_text="".join(f"{command}\n" for command in commands))


class NamespaceCluster(FaultCluster):
    """A node's link is `eth0` inside enter_node, and get_link_name outside it."""

    def __init__(self, directory: Path, binary: Path, rack_count: int) -> None:
        super().__init__(directory, BASE_PORT)
        self.binary = binary
        self.rack_count = rack_count
        self.namespace_files: dict[int, BinaryIO] = {}

    def get_host(self, node_id: int) -> str:
        return f"{SUBNET}.{node_id}"

    def get_ip_address(self, node_id: int) -> str:
        return self.get_host(node_id)

    def get_link_name(self, node_id: int) -> str:
        return f"node{node_id}"

    def list_rack_nodes(self, node_id: int) -> list[int]:
        return [other for other in self.node_ids if (other - node_id) % self.rack_count == 0]

    def count_client_bytes(self, node_id: int) -> float:
        """Returns the size of the records that clients have appended or read through the node."""
        metrics = read_metrics(self.get_admin_address(node_id), self.tls_context)
        return metrics["vrlog_appended_bytes_total"] + metrics["vrlog_fetched_bytes_total"]

    def enter_node(self, node_id: int) -> contextlib.AbstractContextManager[None]:
        return namespaces.join_network_namespace(self.namespace_files[node_id])

    def create_namespace(self, node_id: int) -> None:
        with namespaces.enter_network_namespace():
            file = self.namespace_files[node_id] = open(namespaces.NETWORK_NAMESPACE_PATH, "rb")
        ip_address = self.get_ip_address(node_id)
        host_number = int(ip_address.rpartition(".")[2])
        run_ip_commands(
            f"link add {self.get_link_name(node_id)} up master bridge0 type veth peer name eth0 "
            f"address 02:00:00:00:00:{host_number:02x} "
            f"netns /proc/{os.getpid()}/fd/{file.fileno()}")
        with self.enter_node(node_id):
            run_ip_commands(f"address add {ip_address}/24 dev eth0", "link set eth0 up")

    def start_node(self, node_id: int) -> None:
        if node_id not in self.namespace_files:
            self.create_namespace(node_id)
        with self.enter_node(node_id):
            self.run_dev("start", "--binary", self.binary, node_id)

    def signal_nodes(self, node_ids: list[int], signal_number: int) -> None:
        for node_id in node_ids:
            os.kill(self.get_pid(node_id), signal_number)

    def set_links(self, node_ids: list[int], setting: str) -> None:
        run_ip_commands(*(f"link set {self.get_link_name(node)} {setting}" for node in node_ids))

    @contextlib.contextmanager
    def isolate_nodes(self, node_ids: list[int]) -> Iterator[None]:
        self.set_links(node_ids, "nomaster")
        yield
        self.set_links(node_ids, "master bridge0")

    @contextlib.contextmanager
    def freeze_nodes(self, node_ids: list[int]) -> Iterator[None]:
        self.signal_nodes(node_ids, signal.SIGSTOP)
        yield
        self.signal_nodes(node_ids, signal.SIGCONT)

    @contextlib.contextmanager
    def power_off_nodes(self, node_ids: list[int]) -> Iterator[None]:
        """The nodes send no reset, and lose their memory and TCP state, but no unsynced write."""
        self.set_links(node_ids, "nomaster")
        self.run_dev("kill", *node_ids)
        clear_machine_memory(self, node_ids)
        run_ip_commands(*(f"link delete {self.get_link_name(node)}" for node in node_ids))
        for node_id in node_ids:
            self.namespace_files.pop(node_id).close()
        yield
        self.start_nodes(node_ids)

    def close_namespaces(self) -> None:
        for file in self.namespace_files.values():
            file.close()


def write_node_config(cluster: NamespaceCluster, node_id: int, settings: dict[str, object]) -> None:
    cluster.get_data_directory(node_id).mkdir(parents=True)
    security_settings: dict[str, object] = {"insecure": True}
    if cluster.tls_directory.exists():
        run_command(VRLOG, "cert", "node", node_id, "--dir", cluster.tls_directory,
                    "--host", cluster.get_host(node_id))
        security_settings = {"tls_ca_file": "../tls/ca.crt",
                             "tls_certificate_file": f"../tls/node-{node_id}.crt",
                             "tls_key_file": f"../tls/node-{node_id}.key"}
    settings = {"node_id": node_id, "rack": f"rack-{(node_id - 1) % cluster.rack_count}",
                "data_directory": "data", "pid_file": "pid", "binary_link": "vrlog",
                "seeds": list(map(cluster.get_peer_address, (1, 2, 3))),
                "kafka_listen_address": cluster.get_kafka_address(node_id),
                "peer_listen_address": cluster.get_peer_address(node_id),
                "admin_listen_address": cluster.get_admin_address(node_id),
                **security_settings, **settings}
    (cluster.get_node_directory(node_id) / "node.toml").write_text(
        "".join(f"{key} = {json.dumps(value)}\n" for key, value in settings.items()))


@contextlib.contextmanager
def enter_bridge_network() -> Iterator[None]:
    with namespaces.enter_network_namespace():
        run_ip_commands("link add bridge0 up address 02:00:00:00:00:fe type bridge",
                        f"address add {SUBNET}.254/24 dev bridge0",
                        # Without any port, the bridge would lose its carrier.
                        "link add spare0 up master bridge0 type veth peer name spare1",
                        "link set spare1 up")
        yield


@contextlib.contextmanager
def run_namespace_cluster(
        directory: Path, node_count: int, settings: dict[str, object], binary: Path = VRLOG,
        is_secure: bool = False,
        cluster_type: type[NamespaceCluster] = NamespaceCluster) -> Iterator[NamespaceCluster]:
    """It has three racks. Nodes 1 to 3 form the control group."""
    with enter_bridge_network(), contextlib.ExitStack() as cleanup:
        cluster = cluster_type(directory, binary, rack_count=3)
        cleanup.callback(cluster.close_namespaces)
        cleanup.callback(destroy_cluster, cluster)
        directory.mkdir(exist_ok=True)
        if is_secure:
            run_command(VRLOG, "cert", "ca", "--dir", cluster.tls_directory)
            run_command(VRLOG, "cert", "admin", "--dir", cluster.tls_directory)
        for node_id in range(1, node_count + 1):
            write_node_config(cluster, node_id, settings)
        cluster.start_nodes(cluster.node_ids)
        cluster.run_admin("cluster", "init", "--control-nodes", "1,2,3")
        cluster.wait_until_recovered()
        if is_secure:
            security.create_user(cluster)
        yield cluster
