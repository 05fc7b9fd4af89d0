"""The part of a fault run on separate machines that one machine performs.

It runs no command on another machine. The nodes have no TLS, so use a private network.
"""

import argparse
import contextlib
import json
import random
import signal
from pathlib import Path

from harness.cluster import CRASH_PATTERN
from harness.commands import wait_until
from harness.faults import damage, data_loss
from harness.faults.background import repeat_in_background
from harness.faults.backups import FILE_METHODS
from harness.faults.cluster import SETTINGS, FaultCluster
from harness.faults.record_deletions import RecordDeleter
from harness.faults.release_changes import list_formats, set_format
from harness.faults.soak import create_topics
from harness.faults.workload import Workload

RECOVERY_TIMEOUT_SECONDS = 10
RETENTION_SECONDS = 60


class RemoteCluster(FaultCluster):
    """Node N runs on hosts[N - 1]. directory holds only the files of this machine."""

    def __init__(self, directory: Path, base_port: int, hosts: list[str]) -> None:
        super().__init__(directory, base_port)
        self.hosts = hosts

    @property
    def node_ids(self) -> list[int]:
        return list(range(1, len(self.hosts) + 1))

    def get_host(self, node_id: int) -> str:
        return self.hosts[node_id - 1]

    def is_running(self, node_id: int) -> bool:
        with contextlib.suppress(OSError):
            return bool(self.call_node(node_id, "node.status"))
        return False


def create_node(cluster: RemoteCluster, node_id: int, volume: Path, binary: Path,
                listen_host: str | None) -> None:
    directory = cluster.get_node_directory(node_id)
    directory.mkdir()
    (volume / directory.name).mkdir()
    cluster.get_data_directory(node_id).symlink_to(volume / directory.name)
    settings = {**SETTINGS, "node_id": node_id, "data_directory": "data", "pid_file": "pid",
                "binary_link": "vrlog", "insecure": True,
                "seeds": list(map(cluster.get_peer_address, cluster.node_ids))}
    host = cluster.get_host(node_id)
    for port, listener in enumerate(("kafka", "peer", "admin"), cluster.get_kafka_port(node_id)):
        settings[f"{listener}_listen_address"] = f"{listen_host or host}:{port}"
        settings[f"{listener}_advertised_address"] = f"{host}:{port}"
    (directory / "node.toml").write_text(
        "".join(f"{key} = {json.dumps(value)}\n" for key, value in settings.items()))
    cluster.run_dev("start", "--binary", binary, node_id)


def lose_data(cluster: RemoteCluster, node_id: int, kind: str) -> None:
    """Fails without a change if another node may still lack data."""
    wait_until(cluster.is_recovered, "recovery", RECOVERY_TIMEOUT_SECONDS)
    if kind == "restored":
        data_loss.restore_node(cluster, node_id, is_rebooted=False)
    else:
        data_loss.damage_node(cluster, node_id, kind, random.Random())


def roll_node(cluster: RemoteCluster, node_id: int, binaries: list[Path]) -> Path:
    format_floor = cluster.get_format_floor()
    binary = random.choice([path for path in binaries if format_floor in list_formats(path)])
    cluster.run_dev("roll", "--binary", binary, node_id)
    return binary


def record_history(cluster: RemoteCluster) -> None:
    cluster.run_admin("cluster", "init")
    create_topics(cluster, RETENTION_SECONDS)
    with Workload(cluster) as workload:
        signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
        with repeat_in_background(RecordDeleter(cluster, seed=0).delete_records, 1):
            print("recording until SIGTERM", flush=True)
            signal.sigwait([signal.SIGTERM])
    print("no violation in", json.dumps(workload.count_events(), sort_keys=True))


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=Path, required=True, help="for logs and the history")
    parser.add_argument("--hosts", required=True, help="at least three servers, as HOST,HOST,...")
    parser.add_argument("--base-port", type=int, default=9092)
    parser.add_argument("--node-id", type=int, help="this server's position in --hosts, from 1")
    commands = parser.add_subparsers(dest="command", required=True)
    create = commands.add_parser("create", help="configure and start this server's node")
    create.add_argument("volume", type=Path, help="the parent of the data directory")
    create.add_argument("binary", type=Path)
    create.add_argument("--listen-host", help="default: this server's entry in --hosts")
    commands.add_parser("start", help="start the node after a crash or a power loss")
    commands.add_parser("back-up", help="copy the data directory").add_argument(
        "method", nargs="?", choices=FILE_METHODS, default=random.choice(FILE_METHODS))
    commands.add_parser("restore", help="start on the backup as after a reboot, in any state")
    commands.add_parser("lose-data", help="restart on a damaged or restored disk").add_argument(
        "kind", nargs="?", choices=["restored", *damage.DAMAGE_KINDS],
        default=random.choice(list(damage.DAMAGE_KINDS)))
    commands.add_parser("roll", help="switch to a random binary that has the format").add_argument(
        "binaries", type=Path, nargs="+")
    commands.add_parser("check-log", help="fail if the node's log shows a crash")
    commands.add_parser("record", help="create the cluster, run clients until SIGTERM, and check")
    for command in ("finalize", "revert"):
        commands.add_parser(command, help="change the cluster's format").add_argument(
            "format_version", type=int)
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    arguments.directory.mkdir(exist_ok=True)
    cluster = RemoteCluster(arguments.directory.resolve(), arguments.base_port,
                            arguments.hosts.split(","))
    match arguments.command, arguments.node_id:
        case "record", _:
            record_history(cluster)
        case "finalize" | "revert", _:
            set_format(cluster, arguments.command, arguments.format_version, [])
        case _, None:
            raise SystemExit(f"{arguments.command} needs --node-id")
        case "create", node_id:
            create_node(cluster, node_id, arguments.volume.resolve(), arguments.binary,
                        arguments.listen_host)
        case "start", node_id:
            cluster.start_node(node_id)
        case "back-up", node_id:
            data_loss.back_up_node(cluster, node_id, arguments.method)
        case "restore", node_id:
            data_loss.restore_node(cluster, node_id, is_rebooted=True)
        case "lose-data", node_id:
            lose_data(cluster, node_id, arguments.kind)
            print(arguments.kind)
        case "roll", node_id:
            print(roll_node(cluster, node_id, arguments.binaries))
        case "check-log", node_id:
            crash_lines = CRASH_PATTERN.findall(cluster.read_log(node_id))
            assert not crash_lines, crash_lines


if __name__ == "__main__":
    main()
