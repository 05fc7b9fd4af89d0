"""Measures the control plane with many nodes on this machine. See docs/reference/fleet.md."""

import argparse
import asyncio
import json
import multiprocessing
import os
import signal
import statistics
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path
from typing import Any

from harness.commands import copy_as_new_build
from suite.fleet_events import EventRecorder
from suite.metadata_clients import Credentials, MetadataClient, run_client_burst
from suite.processes import (BenchmarkError, capture_output, format_flags, measure_seconds,
                             poll_until, read_cpu_seconds, read_peak_resident_mib)
from suite.security import USER, SecurityFiles

BUILD_DIRECTORY = Path(__file__).resolve().parents[2] / "build"
REPLICA_COUNTS = {"three": 3, "five": 5}
IDLE_SECONDS = 5
CLIENTS_PER_PROCESS = 1000
ROLL_EVENTS = ("permit_granted", "node_down", "control_primary_started", "control_quorum_lost",
               "control_session_started", "roll_paused", "client_migration", "view_change_started",
               "upgrade_limit_lowered")


def print_figure(name: str, value: object) -> None:
    print(f"| {name} | {round(value, 2) if isinstance(value, float) else value} |", flush=True)


def count_connections(pid: int, socket_inodes: set[str]) -> int:
    return sum(os.path.realpath(path).rpartition("socket:[")[2].rstrip("]") in socket_inodes
               for path in Path(f"/proc/{pid}/fd").iterdir())


def read_loopback_bytes() -> int:
    """Counts all processes of the network namespace."""
    return int(Path("/proc/net/dev").read_text().partition(" lo:")[2].split()[0])


class Fleet:
    def __init__(self, arguments: argparse.Namespace, directory: Path) -> None:
        self.arguments = arguments
        self.directory = directory
        self.node_ids = range(1, arguments.nodes + 1)
        # The partition count and the replica count of each topic.
        self.topics = {name: (arguments.partitions // len(REPLICA_COUNTS), replica_count)
                       for name, replica_count in REPLICA_COUNTS.items()}
        if arguments.topic_size:
            self.topics = {f"three-{index}" if index else "three": (arguments.topic_size, 3)
                           for index in range(arguments.partitions // arguments.topic_size)}
        self.credentials: Credentials | None = None
        self.admin_options: tuple[str, ...] = ()
        self.client_options: list[str] = []

    def get_address(self, node_id: int, port_offset: int = 0) -> tuple[str, int]:
        return "127.0.0.1", self.arguments.base_port + 3 * (node_id - 1) + port_offset

    def format_address(self, port_offset: int) -> str:
        """Returns an address of the last original node."""
        return "{}:{}".format(*self.get_address(self.node_ids[-1], port_offset))

    def create_user(self) -> None:
        files = SecurityFiles(self.directory)
        self.admin_options = files.get_admin_options()
        self.client_options = format_flags(files.get_client_flags())
        files.create_user(self.query_admin, [*self.topics, "probe"])
        self.credentials = Credentials(files.ca_file, USER, files.password_file.read_bytes())

    def get_pid(self, node_id: int) -> int:
        return int((self.directory / f"node-{node_id}" / "pid").read_text())

    def run_dev(self, command: str, *arguments: object) -> None:
        capture_output(self.arguments.vrlog, "dev", command, "--dir", self.directory, *arguments)

    def query_admin(self, *arguments: object) -> Any:
        return json.loads(capture_output(self.arguments.vrlog, *arguments, "--json",
                                         "--admin", self.format_address(2), *self.admin_options))

    def wait_for_status(self, **expected: object) -> None:
        poll_until(lambda: expected.items() <= self.query_admin("cluster", "status").items(),
                   f"cluster status {expected}")

    def wait_until_healthy(self) -> None:
        self.wait_for_status(is_healthy=True)

    def create_topics(self) -> None:
        for name, (partition_count, replica_count) in self.topics.items():
            self.query_admin("topic", "create", name, "--replicas", replica_count,
                             "--partitions", partition_count)
        self.wait_until_healthy()

    def list_partitions(self) -> list[Any]:
        return [partition for name in self.topics
                for partition in self.query_admin("topic", "describe", name)["partitions"]]

    def run_under_load(self, name: str, action: Callable[[], None], excluded_node: int = 0) -> None:
        """Fails if the history has a violation. Omits the latency of excluded_node's partitions."""
        partitions = ",".join(
            str(partition["partition"])
            for partition in self.query_admin("topic", "describe", "three")["partitions"]
            if excluded_node not in partition["replicas"])
        log_path = self.directory / "load.log"
        command = [self.arguments.vrlog_bench, "run", "--bootstrap", self.format_address(0),
                   *self.client_options, "--json", "--metadata-max-age=5m", "--warmup=2s",
                   "--topic=three", f"--rate={self.arguments.rate}", "--duration=0s",
                   f"--report-partitions={partitions}",
                   f"--producers={self.topics['three'][0]}", "--partitions-per-producer=1"]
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
        latency = total["append_latency"]
        print_figure(f"Append p99 / p99.9 / longest stall during {name}, ms",
                     f"{latency['p99_ms']} / {latency['p999_ms']} / {total['longest_stall_ms']}")


def measure_placement(fleet: Fleet) -> None:
    nodes = fleet.query_admin("cluster", "status")["nodes"]
    for key in ("replica_count", "primary_count"):
        counts = [node[key] for node in nodes]
        print_figure(f"{key} of {len(nodes)} nodes", f"{min(counts)} to {max(counts)}")
    racks = {node["node_id"]: node["rack"] for node in nodes}
    print_figure("Partitions with two replicas in a rack", sum(
        len({racks[node_id] for node_id in partition["replicas"]}) < len(partition["replicas"])
        for partition in fleet.list_partitions()))


def measure_idle_nodes(fleet: Fleet) -> None:
    time.sleep(IDLE_SECONDS)
    pids = [fleet.get_pid(node_id) for node_id in fleet.node_ids]
    primary_index = fleet.query_admin("cluster", "status")["control_primary"] - 1
    start_seconds = list(map(read_cpu_seconds, pids))
    start_bytes = read_loopback_bytes()
    time.sleep(IDLE_SECONDS)
    print_figure("Mean idle traffic of a node, kB/s",
                 (read_loopback_bytes() - start_bytes) / IDLE_SECONDS / len(pids) / 1000)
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


def measure_control_failover(fleet: Fleet, primary: int) -> None:
    fleet.run_dev("kill", primary)
    print_figure("Control failover until all nodes are registered, s", measure_seconds(
        lambda: fleet.wait_for_status(has_control_quorum=True,
                                      live_node_count=len(fleet.node_ids) - 1)))
    fleet.run_dev("start", primary)
    fleet.wait_until_healthy()


def measure_client_burst(fleet: Fleet) -> None:
    addresses = [fleet.get_address(1 + index % len(fleet.node_ids))
                 for index in range(fleet.arguments.clients)]
    start_time = time.monotonic()
    starts = range(0, len(addresses), CLIENTS_PER_PROCESS)
    # Real clients have their own CPUs, so these run at a lower priority.
    # With TLS, a process that gets no CPU would exceed the nodes' authentication_timeout.
    process_count = max(1, len(os.sched_getaffinity(0)) // 3) if fleet.credentials else len(starts)
    # A fork would inherit the pipes of a command that another thread is starting.
    context = multiprocessing.get_context("forkserver")
    with ProcessPoolExecutor(process_count, context, initializer=os.nice, initargs=(10,)) as pool:
        for burst in [pool.submit(run_client_burst, addresses[start:start + CLIENTS_PER_PROCESS],
                                  fleet.credentials, "three") for start in starts]:
            burst.result()
    print_figure(f"Until {len(addresses)} new clients have the metadata, s",
                 time.monotonic() - start_time)


def measure_roll(fleet: Fleet, has_burst: bool = False, is_unpaced: bool = False) -> None:
    def roll_racks() -> None:
        if is_unpaced:
            return fleet.run_dev("roll", "--binary", binary)
        for first_index in range(min(fleet.arguments.rolled_racks or fleet.arguments.racks,
                                     len(fleet.node_ids))):
            fleet.run_dev("roll", "--binary", binary,
                          *fleet.node_ids[first_index::fleet.arguments.racks])

    def roll_fleet() -> None:
        with ThreadPoolExecutor(1) as pool:
            roll = pool.submit(measure_seconds, roll_racks)
            if has_burst:
                time.sleep(IDLE_SECONDS)
                measure_client_burst(fleet)
            print_figure(f"Roll, {'all nodes' if is_unpaced else 'one rack'} at a time, s",
                         roll.result())

    binary = copy_as_new_build(fleet.arguments.vrlog, fleet.directory / f"vrlog-{time.time_ns()}")
    recorder = EventRecorder(fleet.directory)
    try:
        with recorder:
            fleet.run_under_load("a roll and a burst of clients" if has_burst else "a roll",
                                 roll_fleet)
    finally:
        print_figure("Busy cores in each 5 s", " ".join(map(str, recorder.busy_core_counts)))
        print_figure("Events", ", ".join(f"{name} {recorder.event_counts[name]}"
                                         for name in ROLL_EVENTS))
    print_figure("Median stage of a node, s", ", ".join(
        f"{stage} {statistics.median(seconds):.2f}"
        for stage, seconds in recorder.stage_seconds.items()))
    if recorder.event_counts["control_quorum_lost"] > 0:
        raise BenchmarkError("the control group lost its quorum during the roll")
    fleet.wait_until_healthy()


def scrape_control_primary(fleet: Fleet) -> None:
    host, port = fleet.get_address(fleet.query_admin("cluster", "status")["control_primary"], 2)
    for _ in range(IDLE_SECONDS):
        with urllib.request.urlopen(f"http://{host}:{port}/metrics") as response:
            response.read()
        time.sleep(1)


async def measure_leader_change(fleet: Fleet) -> None:
    replicas = fleet.node_ids[-4:-1]
    fleet.query_admin("topic", "create", "probe")
    fleet.query_admin("partition", "move", "probe", 0, "--nodes", ",".join(map(str, replicas)))
    clients = {node_id: MetadataClient() for node_id in fleet.node_ids if node_id != replicas[0]}
    for node_id, client in clients.items():
        await client.connect_to(fleet.get_address(node_id), fleet.credentials)

    async def wait_for_leader(client: MetadataClient, expected_leaders: range) -> None:
        while await client.request_leader("probe") not in expected_leaders:
            await asyncio.sleep(0.002)

    async def wait_on_all_nodes(expected_leaders: range) -> None:
        async with asyncio.timeout(30):
            # Polling all nodes from the start would slow them down.
            await wait_for_leader(clients[fleet.node_ids[-1]], expected_leaders)
            await asyncio.gather(*(wait_for_leader(client, expected_leaders)
                                   for client in clients.values()))

    await wait_on_all_nodes(replicas[:1])
    fleet.wait_until_healthy()
    start_time = time.monotonic()
    os.kill(fleet.get_pid(replicas[0]), signal.SIGKILL)
    await wait_on_all_nodes(replicas[1:])
    print_figure("SIGKILL of a primary until every node names its successor, ms",
                 1000 * (time.monotonic() - start_time))
    fleet.query_admin("topic", "delete", "probe", "--purge")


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

    status_errors: list[BenchmarkError] = []

    def is_complete() -> bool:
        # On a saturated machine, a node can lose its control session for longer than a call waits.
        try:
            return bool(fleet.query_admin("rebalance", "status")["is_complete"])
        except BenchmarkError as error:
            status_errors.append(error)
            return False

    def rebalance_fleet() -> None:
        moves = fleet.query_admin("rebalance", "start")["moves"]
        print_figure(f"Rebalance onto {node_count} nodes, s",
                     measure_seconds(lambda: poll_until(is_complete, "the rebalance")))
        print_figure("Failed `rebalance status` commands", len(status_errors))
        partitions = fleet.list_partitions()
        sizes = {(entry["topic"], entry["partition"]): entry["stored_bytes"]
                 for entry in partitions}
        total_size = sum(entry["stored_bytes"] * len(entry["replicas"]) for entry in partitions)
        print_figure("Bytes moved, as a ratio to the new nodes' even share",
                     sum(sizes[move["topic"], move["partition"]] for move in moves)
                     / (total_size * (1 - len(fleet.node_ids) / node_count)))

    fleet.run_under_load("the rebalance", rebalance_fleet)
    measure_placement(fleet)


def measure_rebuild(fleet: Fleet) -> None:
    node_id = fleet.node_ids[-2]
    previous_partitions = fleet.list_partitions()
    fleet.run_dev("kill", node_id)
    fleet.query_admin("node", "decommission", node_id)
    moves = [(after["leader"], target)
             for before, after in zip(previous_partitions, fleet.list_partitions())
             for target in set(after["replicas"]) - set(before["replicas"])]
    primaries, targets = map(set, zip(*moves))
    print_figure("Rebuild of a node: replicas; their primaries; new hosts",
                 f"{len(moves)}; {len(primaries)}; {len(targets)}")


def run_control_failover(fleet: Fleet) -> None:
    primary = fleet.query_admin("cluster", "status")["control_primary"]
    fleet.run_under_load("the control failover", lambda: measure_control_failover(fleet, primary),
                         excluded_node=primary)


STEPS: dict[str, Callable[[Fleet], None]] = {
    "idle": measure_idle_nodes,
    "placement": measure_placement,
    "steady": lambda fleet: fleet.run_under_load("no event", lambda: time.sleep(IDLE_SECONDS)),
    "scrape": lambda fleet: fleet.run_under_load("scrapes of the control primary",
                                                 lambda: scrape_control_primary(fleet)),
    "failover": run_control_failover,
    "burst": lambda fleet: fleet.run_under_load("the burst of clients",
                                                lambda: measure_client_burst(fleet)),
    "roll": measure_roll,
    "roll-all": lambda fleet: measure_roll(fleet, is_unpaced=True),
    "roll-burst": lambda fleet: measure_roll(fleet, has_burst=True),
    "leader-change": lambda fleet: asyncio.run(measure_leader_change(fleet)),
    "cold-start": measure_cold_start,
    "growth": measure_growth,
    "rebuild": measure_rebuild,
}


def measure_fleet(fleet: Fleet) -> None:
    arguments = fleet.arguments
    print(f"| {arguments.nodes} nodes, {arguments.partitions} partitions | |\n|---|---|")
    print_figure("`dev up`, s", measure_seconds(lambda: fleet.run_dev(
        "up", "--nodes", arguments.nodes, "--racks", arguments.racks,
        "--base-port", arguments.base_port, f"--set=profile={arguments.profile}",
        *["--secure"] * arguments.secure)))
    if arguments.secure:
        fleet.create_user()
    print_figure("Create all partitions until all replicas are in sync, s",
                 measure_seconds(fleet.create_topics))
    for name in arguments.steps:
        STEPS[name](fleet)
    fleet.query_admin("cluster", "verify")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    for name, default in (("nodes", 600), ("racks", 24), ("partitions", 1200), ("rate", 2000),
                          ("clients", 40_000), ("base-port", 21000)):
        parser.add_argument(f"--{name}", type=int, default=default, help=f"default: {default}")
    for name in ("vrlog", "vrlog-bench"):
        parser.add_argument(f"--{name}", type=Path, default=BUILD_DIRECTORY / "release" / name)
    parser.add_argument("--data-directory", type=Path, default=BUILD_DIRECTORY)
    parser.add_argument("--topic-size", type=int,
                        help="partitions of each topic, with 3 replicas; default: two topics")
    parser.add_argument("--profile", default="small", help="default: small")
    parser.add_argument("--rolled-racks", type=int, help="default: all racks")
    parser.add_argument("--secure", action="store_true", help="use TLS and SCRAM")
    parser.add_argument("--steps", nargs="+", choices=STEPS,
                        default=[name for name in STEPS if name != "scrape"])
    arguments = parser.parse_args()
    if arguments.secure and "scrape" in arguments.steps:
        parser.error("the step scrape does not support --secure")
    multiprocessing.set_forkserver_preload(["suite.fleet"])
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
