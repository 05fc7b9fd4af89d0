"""The description of a fleet, and one machine's part in it."""

import gzip
import json
import re
import secrets
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import Any

from suite.processes import BenchmarkError, capture_output

KAFKA_PORT_OFFSET, PEER_PORT_OFFSET, ADMIN_PORT_OFFSET, ECHO_PORT_OFFSET = range(4)
USER = "fleet"
TOPIC_PREFIX = "fleet-"


@dataclass(frozen=True)
class Plan:
    # Maps each host to its rack. A server's node_id is its position, counted from 1.
    servers: dict[str, str]
    generators: list[str]
    base_port: int
    # None means each machine's own host name.
    listen_host: str | None
    # Additional lines of every node.toml.
    settings: list[str]

    def get_node_id(self, host: str) -> int:
        return list(self.servers).index(host) + 1

    def list_control_hosts(self) -> list[str]:
        """Returns the first server of each of the first 5 racks, or 3 if there are fewer."""
        first_hosts: dict[str, str] = {}
        for host, rack in self.servers.items():
            first_hosts.setdefault(rack, host)
        return list(first_hosts.values())[:5 if len(first_hosts) >= 5 else 3]

    def list_racks(self) -> list[str]:
        return list(dict.fromkeys(self.servers.values()))

    def get_address(self, host: str, port_offset: int = 0) -> tuple[str, int]:
        """A host is NAME, or NAME:BASE_PORT if several share a machine."""
        name, _, base_port = host.partition(":")
        return name, int(base_port or self.base_port) + port_offset

    def get_listen_address(self, host: str, port_offset: int) -> tuple[str, int]:
        name, port = self.get_address(host, port_offset)
        return self.listen_host or name, port

    def format_addresses(self, hosts: list[str], port_offset: int) -> str:
        return ",".join("{}:{}".format(*self.get_address(host, port_offset)) for host in hosts)


def load_plan(plan_directory: Path) -> Plan:
    return Plan(**json.loads((plan_directory / "plan.json").read_text()))


def read_host_list(path: Path, columns: list[str]) -> list[list[str]]:
    rows = []
    for number, line in enumerate(path.read_text(encoding="utf-8-sig").splitlines(), 1):
        if fields := line.partition("#")[0].split():
            if len(fields) != len(columns):
                raise BenchmarkError(f"{path}:{number}: expected {' '.join(columns)}: {line!r}")
            rows.append(fields)
    return rows


def prepare_plan(plan_directory: Path, binary: Path, servers: Path, generators: Path,
                 base_port: int, listen_host: str | None, setting: list[str]) -> None:
    """Create the plan, the certificates and the password in a new directory."""
    server_rows = read_host_list(servers, ["HOST", "RACK"])
    generator_hosts = [host for host, in read_host_list(generators, ["HOST"])]
    hosts = [host for host, _ in server_rows] + generator_hosts
    if repeated_hosts := sorted({host for host in hosts if hosts.count(host) > 1}):
        raise BenchmarkError(f"hosts={repeated_hosts} are listed more than once")
    if invalid_hosts := [host for host in hosts if not re.fullmatch(r"[^:]+(:\d+)?", host)]:
        raise BenchmarkError(f"hosts={invalid_hosts} are neither NAME nor NAME:BASE_PORT")
    plan = Plan({host: rack for host, rack in server_rows}, generator_hosts, base_port,
                listen_host, setting)
    rack_count = len(plan.list_racks())
    if rack_count < 3 or not generator_hosts:
        raise BenchmarkError(f"rack_count={rack_count} must be at least 3, and "
                             f"generator_count={len(generator_hosts)} at least 1")
    plan_directory.mkdir(mode=0o700, parents=True)

    def issue_certificate(*arguments: object) -> None:
        capture_output(binary, "cert", *arguments, "--dir", plan_directory)

    issue_certificate("ca")
    issue_certificate("admin")
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda host: issue_certificate("node", plan.get_node_id(host), "--host",
                                                     plan.get_address(host)[0]), plan.servers))
    (plan_directory / "ca.key").unlink()
    (plan_directory / "password").write_text(secrets.token_hex(16))
    (plan_directory / "plan.json").write_text(json.dumps(asdict(plan), indent=1))


def sleep_until(unix_time: float) -> None:
    time.sleep(max(0, unix_time - time.time()))


def read_json_lines(path: Path) -> list[Any]:
    return [json.loads(line) for line in path.read_text().splitlines()] if path.exists() else []


def append_json_line(path: Path, value: object) -> None:
    with path.open("a") as file:
        print(json.dumps(value), file=file)


class Machine:
    def __init__(self, host: str, plan_directory: Path, work_directory: Path, binary: Path):
        self.plan = load_plan(plan_directory)
        if host not in [*self.plan.servers, *self.plan.generators]:
            raise BenchmarkError(f"host={host!r} is not in {plan_directory}/plan.json")
        self.host = host
        self.plan_directory = plan_directory
        self.work_directory = work_directory
        self.binary = binary
        self.is_server = host in self.plan.servers
        self.roles = {"all", "servers" if self.is_server else "generators"}
        if host == list(self.plan.servers)[-1]:
            self.roles.add("last server")
        work_directory.mkdir(parents=True, exist_ok=True)

    def list_contact_hosts(self) -> list[str]:
        """Returns three other servers, such that all machines together use all servers evenly."""
        servers = list(self.plan.servers)
        index = [*servers, *self.plan.generators].index(self.host)
        others = [host for host in servers if host != self.host]
        return [others[(index + step * len(others) // 3) % len(others)] for step in (1, 2, 3)]

    def call_admin(self, *arguments: object) -> Any:
        hosts = [self.host] if self.is_server else self.list_contact_hosts()
        return json.loads(capture_output(
            self.binary, *arguments, "--json",
            "--admin", self.plan.format_addresses(hosts, ADMIN_PORT_OFFSET),
            "--tls-ca-file", self.plan_directory / "ca.crt",
            "--tls-certificate-file", self.plan_directory / "admin.crt"))

    def record_event(self, kind: str, **fields: Any) -> None:
        append_json_line(self.work_directory / "events.jsonl", {"kind": kind, **fields})

    def read_events(self) -> list[Any]:
        return read_json_lines(self.work_directory / "events.jsonl")

    def write_result(self, output_directory: Path, **fields: object) -> None:
        result = {"host": self.host, "is_server": self.is_server, "events": self.read_events(),
                  "usage": read_json_lines(self.work_directory / "usage.jsonl"), **fields}
        output_directory.mkdir(parents=True, exist_ok=True)
        (output_directory / f"{self.host}.result.gz").write_bytes(
            gzip.compress(json.dumps(result).encode()))
