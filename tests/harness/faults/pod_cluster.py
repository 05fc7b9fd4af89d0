"""Nodes that keep their host names and get a new IP address at each start, as pods do."""

import contextlib
from collections.abc import Iterator
from pathlib import Path

from harness.admin_http import send_request
from harness.commands import run_command, wait_until
from harness.faults import namespaces
from harness.faults.namespace_cluster import SUBNET, NamespaceCluster, run_ip_commands
from harness.reboot import clear_machine_memory

# Above the node IDs, which NamespaceCluster uses as addresses.
FIRST_HOST_NUMBER = 20


class PodCluster(NamespaceCluster):
    """/etc/hosts, in a private mount namespace, has the names of the running nodes."""

    def __init__(self, directory: Path, binary: Path, rack_count: int) -> None:
        super().__init__(directory, binary, rack_count)
        self.ip_addresses: dict[int, str] = {}
        # The IP address of each further name.
        self.other_names: dict[str, str] = {}
        self.next_host_number = FIRST_HOST_NUMBER
        self.hosts_path = directory / "hosts"
        directory.mkdir(exist_ok=True)
        self.hosts_path.write_text("")
        self.publish_names()
        namespaces.enter_mount_namespace()
        run_command("mount", "--bind", self.hosts_path, "/etc/hosts")

    def get_host(self, node_id: int) -> str:
        return f"vrlog-{node_id}.test"

    def get_ip_address(self, node_id: int) -> str:
        return self.ip_addresses[node_id]

    def publish_names(self) -> None:
        """Overwrites the file in one write, so that no lookup misses an unchanged name."""
        names = {"localhost": "127.0.0.1", **self.other_names}
        names |= {self.get_host(node_id): address for node_id, address in self.ip_addresses.items()}
        with self.hosts_path.open("r+") as file:
            file.write("".join(f"{address} {name}\n" for name, address in names.items())
                       .ljust(4000, "\n"))

    def create_namespace(self, node_id: int) -> None:
        self.ip_addresses[node_id] = f"{SUBNET}.{self.next_host_number}"
        self.next_host_number += 1
        super().create_namespace(node_id)
        self.publish_names()

    def start_nodes(self, node_ids: list[int]) -> None:
        for node_id in node_ids:
            if node_id not in self.namespace_files:
                self.create_namespace(node_id)
        super().start_nodes(node_ids)

    def delete_pod(self, node_id: int) -> None:
        """Removes the address and the name of a node that has stopped."""
        run_ip_commands(f"link delete {self.get_link_name(node_id)}")
        self.namespace_files.pop(node_id).close()
        del self.ip_addresses[node_id]
        self.publish_names()

    @contextlib.contextmanager
    def replace_pod(self, node_id: int) -> Iterator[None]:
        self.run_dev("stop", node_id)
        self.delete_pod(node_id)
        clear_machine_memory(self, [node_id])
        yield
        self.start_node(node_id)

    def passes_probe(self, node_id: int, probe: str = "ready") -> bool:
        with contextlib.suppress(OSError):
            return send_request(self.get_admin_address(node_id), "GET", f"/health/{probe}",
                                self.tls_context)[0] == 200
        return False

    def wait_until_ready(self, node_id: int) -> None:
        wait_until(lambda: self.passes_probe(node_id), f"/health/ready of node {node_id}", 120)

    def close_namespaces(self) -> None:
        super().close_namespaces()
        run_command("umount", "/etc/hosts")
