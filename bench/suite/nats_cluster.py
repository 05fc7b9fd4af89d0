"""NATS JetStream with one replicated file stream for each partition."""

import json
import re
import socket
import subprocess
from functools import partial
from pathlib import Path
from typing import Any

from suite.cluster import NODE_IDS, Cluster, System
from suite.processes import capture_output, pin_command, poll_until


class NatsCluster(Cluster):
    driver = "nats"
    processes: tuple["subprocess.Popen[bytes]", ...] = ()

    def start_nodes(self) -> None:
        routes = [f"nats://{address}" for address in self.get_addresses(1).split(",")]
        for node_id in NODE_IDS:
            data_directory = self.get_data_directory(node_id)
            data_directory.mkdir(parents=True, exist_ok=True)
            port = self.get_client_port(node_id)
            config_path = data_directory.with_name("nats.json")
            config_path.write_text(json.dumps({
                "server_name": f"node-{node_id}",
                "listen": f"127.0.0.1:{port}",
                "log_file": str(data_directory.with_name("node.log")),
                "jetstream": {"store_dir": str(data_directory), **self.system.settings},
                "cluster": {"name": "bench", "listen": f"127.0.0.1:{port + 1}", "routes": routes},
            }, indent=2))
            self.processes += (subprocess.Popen(pin_command(
                self.get_node_cpus(node_id), self.system.binary, "--config", config_path)),)
        poll_until(lambda: "error" not in self.call_api("STREAM.NAMES"), "a JetStream leader")

    def stop_nodes(self) -> None:
        for process in self.processes:
            process.terminate()
            process.wait()
        self.processes = ()

    def list_pids(self) -> list[int]:
        return [process.pid for process in self.processes]

    def call_api(self, operation: str, request: object = None) -> Any:
        """The result has the key "error" if the server is unavailable."""
        body = json.dumps(request) if request else ""
        try:
            with socket.create_connection(("127.0.0.1", self.base_port), timeout=2) as connection:
                connection.sendall(f'CONNECT {{"verbose":false}}\r\nSUB reply 1\r\n'
                                   f"PUB $JS.API.{operation} reply {len(body)}\r\n{body}\r\n"
                                   .encode())
                with connection.makefile() as lines:
                    return json.loads(next(line for line in lines if line.startswith("{")))
        except (OSError, StopIteration) as error:
            return {"error": repr(error)}

    def create_topic(self, name: str, partition_count: int) -> None:
        for partition in range(partition_count):
            config = {"name": f"{name}-{partition}", "subjects": [f"{name}.{partition}"],
                      "storage": "file", "num_replicas": len(NODE_IDS)}
            poll_until(
                lambda: "error" not in self.call_api(f"STREAM.CREATE.{config['name']}", config),
                f"the creation of stream {config['name']}")
        # Balanced leaders on the servers that vrlog-bench connects to are NATS's best case.
        for partition in range(partition_count):
            server = f"node-{NODE_IDS[partition % len(NODE_IDS)]}"
            poll_until(partial(self.move_leader, f"{name}-{partition}", server),
                       f"{server} to lead partition {partition}")

    def move_leader(self, stream: str, server: str) -> bool:
        """Returns whether server leads stream. Any other leader is asked to step down."""
        leader = self.call_api(f"STREAM.INFO.{stream}").get("cluster", {}).get("leader")
        if leader not in (None, server):
            self.call_api(f"STREAM.LEADER.STEPDOWN.{stream}")
        return bool(leader == server)


def list_nats_systems(binary: Path) -> list[System]:
    """NATS can sync each write from release 2.10."""
    major, minor = map(int, re.findall(r"\d+", capture_output(binary, "--version"))[:2])
    name = f"NATS {major}.{minor}"
    systems = [System(f"{name} no fsync", NatsCluster, binary)]
    if (major, minor) >= (2, 10):
        systems.insert(0, System(f"{name} fsync", NatsCluster, binary, {"sync_interval": "always"}))
    return systems
