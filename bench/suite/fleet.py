"""Measures the control plane with hundreds of nodes on this machine. See docs/control-plane.md."""

import argparse
import contextlib
import json
import os
import signal
import socket
import statistics
import struct
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

from suite.processes import (BenchmarkError, capture_output, measure_seconds, poll_until,
                             read_cpu_seconds, read_peak_resident_mib)

BUILD_DIRECTORY = Path(__file__).resolve().parents[2] / "build"
REPLICA_COUNTS = {"three": 3, "five": 5}
IDLE_SECONDS = 5
CONCURRENT_CLIENT_COUNT = 1000


def print_figure(name: str, value: object) -> None:
    print(f"| {name} | {round(value, 2) if isinstance(value, float) else value} |", flush=True)


def count_connections(pid: int, socket_inodes: set[str]) -> int:
    return sum(os.path.realpath(path).rpartition("socket:[")[2].rstrip("]") in socket_inodes
               for path in Path(f"/proc/{pid}/fd").iterdir())


class Fleet:
    def __init__(self, arguments: argparse.Namespace, directory: Path) -> None:
        self.arguments = arguments
        self.directory = directory
        self.node_ids = range(1, arguments.nodes + 1)

    def get_address(self, port_offset: int) -> str:
        """Returns an address of the last original node."""
        return f"127.0.0.1:{self.arguments.base_port + 3 * (self.node_ids[-1] - 1) + port_offset}"

    def get_pid(self, node_id: int) -> int:
        return int((self.directory / f"node-{node_id}" / "pid").read_text())

    def run_dev(self, command: str, *arguments: object) -> None:
        capture_output(self.arguments.vrlog, "dev", command, "--dir", self.directory, *arguments)

    def query_admin(self, *arguments: object) -> Any:
        return json.loads(capture_output(self.arguments.vrlog, *arguments, "--json",
                                         "--admin", self.get_address(2)))

    def wait_for_status(self, **expected: object) -> None:
        poll_until(lambda: expected.items() <= self.query_admin("cluster", "status").items(),
                   f"cluster status {expected}", 40)

    def wait_until_healthy(self) -> None:
        self.wait_for_status(is_healthy=True)

    def create_topics(self) -> None:
        for name, replica_count in REPLICA_COUNTS.items():
            self.query_admin("topic", "create", name, "--replicas", replica_count,
                             "--partitions", self.arguments.partitions // len(REPLICA_COUNTS))
        self.wait_until_healthy()

    def list_partitions(self) -> list[Any]:
        return [partition for name in REPLICA_COUNTS
                for partition in self.query_admin("topic", "describe", name)["partitions"]]

    def request_metadata(self, node_ids: Sequence[int], topic: bytes) -> list[bytes]:
        """Sends Kafka's Metadata v1 on one new connection for each of node_ids, concurrently."""
        body = struct.pack(">hhihih", 3, 1, 0, -1, 1, len(topic)) + topic
        with contextlib.ExitStack() as stack:
            streams = []
            for node_id in node_ids:
                connection = stack.enter_context(socket.create_connection(
                    ("127.0.0.1", self.arguments.base_port + 3 * (node_id - 1)), timeout=30))
                connection.sendall(struct.pack(">i", len(body)) + body)
                streams.append(stack.enter_context(connection.makefile("rb")))
            responses = [stream.read(int.from_bytes(stream.read(4), "big")) for stream in streams]
        return responses

    def run_under_load(self, name: str, action: Callable[[], None]) -> None:
        """Fails if the history of the load has a violation."""
        log_path = self.directory / "load.log"
        command = [self.arguments.vrlog_bench, "run", "--bootstrap", self.get_address(0), "--json",
                   "--topic=three", f"--rate={self.arguments.rate}", "--duration=0s",
                   f"--producers={self.arguments.partitions // 2}", "--partitions-per-producer=1"]
        with log_path.open("w") as log, subprocess.Popen(command, stdout=subprocess.PIPE,
                                                         stderr=log) as load:
            try:
                poll_until(lambda: log_path.read_text().count("appends/s") >= 3 or load.poll(),
                           "the load")
                action()
            finally:
                load.send_signal(signal.SIGINT)
            output = load.communicate()[0]
        if load.returncode != 0:
            raise BenchmarkError(f"the load failed during {name}: {log_path.read_text()[-2000:]}")
        total = json.loads(output)["total"]
        print_figure(f"Append p99 / longest stall during {name}, ms",
                     f"{total['append_latency']['p99_ms']} / {total['longest_stall_ms']}")


def measure_idle_nodes(fleet: Fleet) -> None:
    time.sleep(IDLE_SECONDS)
    pids = [fleet.get_pid(node_id) for node_id in fleet.node_ids]
    primary_index = fleet.query_admin("cluster", "status")["control_primary"] - 1
    start_seconds = list(map(read_cpu_seconds, pids))
    time.sleep(IDLE_SECONDS)
    percentages = [100 * (read_cpu_seconds(pid) - start) / IDLE_SECONDS
                   for pid, start in zip(pids, start_seconds)]
    print_figure("Idle CPU of the control primary, % of a core", percentages.pop(primary_index))
    print_figure("Mean idle CPU of another node, % of a core", statistics.mean(percentages))
    rows = map(str.split, Path("/proc/net/tcp").read_text().splitlines())
    established_inodes = {row[9] for row in rows if row[3] == "01"}
    print_figure("Median connections of a node",
                 statistics.median(count_connections(pid, established_inodes) for pid in pids))
    print_figure("Median peak memory of a node, MiB",
                 statistics.median(map(read_peak_resident_mib, pids)))
    print_figure("Peak memory of the control primary, MiB",
                 read_peak_resident_mib(pids[primary_index]))


def measure_control_failover(fleet: Fleet) -> None:
    primary = fleet.query_admin("cluster", "status")["control_primary"]
    fleet.run_dev("kill", primary)
    print_figure("Control failover until all nodes are registered, s", measure_seconds(
        lambda: fleet.wait_for_status(has_control_quorum=True,
                                      live_node_count=len(fleet.node_ids) - 1)))
    fleet.run_dev("start", primary)
    fleet.wait_until_healthy()


def request_metadata_from_all_clients(fleet: Fleet) -> None:
    node_ids = [1 + index % len(fleet.node_ids) for index in range(fleet.arguments.clients)]
    for start in range(0, fleet.arguments.clients, CONCURRENT_CLIENT_COUNT):
        fleet.request_metadata(node_ids[start:start + CONCURRENT_CLIENT_COUNT], b"three")


def measure_leader_change(fleet: Fleet) -> None:
    replicas = fleet.node_ids[-4:-1]
    observers = fleet.node_ids[:-4:max(1, len(fleet.node_ids) // 30)]
    fleet.query_admin("topic", "create", "probe")
    fleet.query_admin("partition", "move", "probe", 0, "--nodes", ",".join(map(str, replicas)))

    def list_leaders() -> set[int]:
        return {struct.unpack_from(">11xi", response.rpartition(b"probe")[2])[0]
                for response in fleet.request_metadata(observers, b"probe")}

    poll_until(lambda: list_leaders() == {replicas[0]}, "the preferred primary")
    start_time = time.monotonic()
    os.kill(fleet.get_pid(replicas[0]), signal.SIGKILL)
    while replicas[0] in list_leaders() and time.monotonic() < start_time + 30:
        time.sleep(0.002)
    print_figure(f"SIGKILL of a primary until {len(observers)} nodes name its successor, ms",
                 1000 * (time.monotonic() - start_time))
    fleet.query_admin("topic", "delete", "probe")


def measure_cold_start(fleet: Fleet) -> None:
    fleet.run_dev("kill", *fleet.node_ids)
    print_figure("Cold start until all nodes listen, s",
                 measure_seconds(lambda: fleet.run_dev("start", *fleet.node_ids)))
    print_figure("From then until all replicas are in sync, s",
                 measure_seconds(fleet.wait_until_healthy))


def measure_growth(fleet: Fleet) -> None:
    node_count = len(fleet.node_ids) * 7 // 6
    fleet.run_dev("up", "--nodes", node_count)
    fleet.wait_for_status(is_healthy=True, live_node_count=node_count)

    def rebalance_fleet() -> None:
        moves = fleet.query_admin("rebalance", "start")["moves"]
        print_figure(f"Rebalance onto {node_count} nodes, s", measure_seconds(lambda: poll_until(
            lambda: fleet.query_admin("rebalance", "status")["is_complete"], "the rebalance")))
        partitions = fleet.list_partitions()
        sizes = {(entry["topic"], entry["partition"]): entry["stored_bytes"]
                 for entry in partitions}
        total_size = sum(entry["stored_bytes"] * len(entry["replicas"]) for entry in partitions)
        print_figure("Bytes moved, as a ratio to the new nodes' even share",
                     sum(sizes[move["topic"], move["partition"]] for move in moves)
                     / (total_size * (1 - len(fleet.node_ids) / node_count)))

    fleet.run_under_load("the rebalance", rebalance_fleet)


def measure_fleet(fleet: Fleet) -> None:
    arguments = fleet.arguments
    print(f"| {arguments.nodes} nodes, {arguments.partitions} partitions | |\n|---|---|")
    print_figure("`dev up`, s", measure_seconds(lambda: fleet.run_dev(
        "up", "--nodes", arguments.nodes, "--racks", arguments.racks,
        "--base-port", arguments.base_port, "--set=profile=small")))
    print_figure("Create all partitions until all replicas are in sync, s",
                 measure_seconds(fleet.create_topics))
    measure_idle_nodes(fleet)
    fleet.run_under_load("no event", lambda: time.sleep(IDLE_SECONDS))
    fleet.run_under_load("the control failover", lambda: measure_control_failover(fleet))
    fleet.run_under_load(f"{arguments.clients} metadata requests",
                         lambda: request_metadata_from_all_clients(fleet))
    measure_leader_change(fleet)
    measure_cold_start(fleet)
    measure_growth(fleet)
    fleet.query_admin("cluster", "verify")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    for name, default in (("nodes", 600), ("racks", 24), ("partitions", 1200), ("rate", 2000),
                          ("clients", 40_000), ("base-port", 21000)):
        parser.add_argument(f"--{name}", type=int, default=default, help=f"default: {default}")
    for name in ("vrlog", "vrlog-bench"):
        parser.add_argument(f"--{name}", type=Path, default=BUILD_DIRECTORY / "release" / name)
    parser.add_argument("--data-directory", type=Path, default=BUILD_DIRECTORY)
    arguments = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with tempfile.TemporaryDirectory(prefix="fleet-", dir=arguments.data_directory) as directory:
        fleet = Fleet(arguments, Path(directory))
        try:
            measure_fleet(fleet)
        except BenchmarkError as error:
            sys.exit(str(error))
        finally:
            fleet.run_dev("down")


if __name__ == "__main__":
    main()
