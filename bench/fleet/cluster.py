"""Operations on the whole cluster."""

import socket
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress

from fleet.plan import ADMIN_PORT_OFFSET, TOPIC_PREFIX, USER, Machine, sleep_until
from suite.processes import poll_until

CONCURRENT_TOPIC_COUNT = 20


def wait_until_healthy(machine: Machine) -> None:
    """Wait until every server is up and every replica is in sync."""
    def is_healthy() -> bool:
        status = machine.call_admin("cluster", "status")
        return bool(status["is_healthy"] and status["node_count"] == len(machine.plan.servers))

    poll_until(is_healthy, "a healthy cluster")


def is_listening(address: tuple[str, int]) -> bool:
    with suppress(OSError), socket.create_connection(address, timeout=5):
        return True
    return False


def initialize_cluster(machine: Machine) -> None:
    """Create the cluster and the generators' user."""
    plan = machine.plan
    poll_until(lambda: all(is_listening(plan.get_address(host, ADMIN_PORT_OFFSET))
                           for host in plan.list_control_hosts()), "the control nodes to listen")
    control_nodes = ",".join(str(plan.get_node_id(host)) for host in plan.list_control_hosts())
    start_time = time.time()
    machine.call_admin("cluster", "init", "--control-nodes", control_nodes)
    machine.call_admin("user", "set", USER, "--password-file", machine.plan_directory / "password")
    machine.call_admin("user", "grant", USER, "read", "write", "--prefix", TOPIC_PREFIX)
    wait_until_healthy(machine)
    machine.record_event("operation", label="init", start=start_time, end=time.time())


def create_topics(machine: Machine, partitions_per_server: int) -> None:
    """Create or grow each generator's topic. With 5 racks, every second one has 5 replicas."""
    plan = machine.plan
    partition_count = max(1, partitions_per_server * len(plan.servers) // len(plan.generators))
    existing_names = {topic["name"] for topic in machine.call_admin("topic", "list")["topics"]}

    def create_topic(index: int) -> None:
        name = f"{TOPIC_PREFIX}{index}"
        if name in existing_names:
            machine.call_admin("topic", "alter", name, "--partitions", partition_count)
        else:
            machine.call_admin("topic", "create", name, "--partitions", partition_count,
                               "--replicas", len(plan.list_control_hosts()) if index % 2 else 3)

    start_time = time.time()
    with ThreadPoolExecutor(CONCURRENT_TOPIC_COUNT) as pool:
        list(pool.map(create_topic, range(len(plan.generators))))
    wait_until_healthy(machine)
    machine.record_event("operation", label="create topics", start=start_time, end=time.time())


@contextmanager
def record_operation(machine: Machine, label: str) -> Iterator[None]:
    start_time = time.time()
    yield
    for kind in ("operation", "phase"):
        machine.record_event(kind, label=label, start=start_time, end=time.time())


def finalize_upgrade(machine: Machine, start_time: float) -> None:
    """Run `upgrade finalize`, once no node is being upgraded."""
    def has_roll_ended() -> bool:
        status = machine.call_admin("upgrade", "status")
        return not status["permit_holders"] and not status["waiting_nodes"]

    sleep_until(start_time)
    poll_until(has_roll_ended, "the end of the roll")
    with record_operation(machine, "finalize"):
        machine.call_admin("upgrade", "finalize")


def rebalance_cluster(machine: Machine, start_time: float) -> None:
    """Run `rebalance start`, and wait for its end."""
    sleep_until(start_time)
    with record_operation(machine, "rebalance"):
        print(f"move_count={machine.call_admin('rebalance', 'start')['move_count']}")
        poll_until(lambda: machine.call_admin("rebalance", "status")["is_complete"],
                   "the end of the rebalance")


def mark_phase(machine: Machine, label: str, start_time: float, excluded_nodes: list[int]) -> None:
    """Report the latency from the start time until now, to measure any other disruption."""
    machine.record_event("phase", label=label, start=start_time or time.time(), end=time.time(),
                         excluded_nodes=excluded_nodes)


def verify_cluster(machine: Machine) -> None:
    """Run `cluster verify`, and record the final state of the cluster."""
    wait_until_healthy(machine)
    start_time = time.time()
    verification = machine.call_admin("cluster", "verify")
    machine.record_event("operation", label="verify", start=start_time, end=time.time())
    status = machine.call_admin("cluster", "status")
    ranges = {key: [function(node[key] for node in status["nodes"]) for function in (min, max)]
              for key in ("replica_count", "primary_count")}
    machine.record_event("verification", **verification, per_node=ranges,
                         builds=status["builds"], format_level=status["format_level"])
