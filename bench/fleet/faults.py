"""Faults of one server: silence, slowness, a stop during view changes, torn records, a crash."""

import json
import os
import random
import signal
import struct
import time
from collections.abc import Callable
from pathlib import Path

from fleet.background import find_process, stop_process
from fleet.plan import ADMIN_PORT_OFFSET, Machine, sleep_until
from fleet.server import VIEW_EVENTS, boot_node, get_data_directory, read_log
from suite.processes import BenchmarkError, capture_output

VIEW_CHANGE_TIMEOUT_S = 5
SLOT_SIZE = 512
COPY_COUNT = 4
# The magic and the body length of a frame (docs/internals/formats.md).
ENVELOPE = struct.Struct("<4s4xI8x")


def get_node_pid(machine: Machine) -> int:
    if pid := find_process(machine, "node"):
        return pid
    raise BenchmarkError(f"the node of host={machine.host} is not running")


def drop_packets(machine: Machine, end_time: float) -> None:
    """Drops the packets of the plan's ports between this machine and all others."""
    plan = machine.plan
    table = f"inet fleet{plan.get_node_id(machine.host)}"
    ports = ",".join(f"{port}-{port + ADMIN_PORT_OFFSET}"
                     for port in {plan.get_address(host)[1] for host in plan.servers})
    chains = "".join(
        f"chain {hook} {{ type filter hook {hook} priority 0; {interface} lo accept; "
        f"tcp sport {{ {ports} }} drop; tcp dport {{ {ports} }} drop; }}; "
        for hook, interface in (("input", "iifname"), ("output", "oifname")))
    capture_output("nft", f"table {table} {{ {chains} }}")
    try:
        sleep_until(end_time)
    finally:
        capture_output("nft", f"delete table {table}")


def pause_node(machine: Machine, end_time: float) -> None:
    pid = get_node_pid(machine)
    os.kill(pid, signal.SIGSTOP)
    try:
        sleep_until(end_time)
    finally:
        os.kill(pid, signal.SIGCONT)


def limit_processor(machine: Machine, end_time: float) -> None:
    while time.time() < end_time:
        pause_node(machine, time.time() + 0.095)
        time.sleep(0.005)


FAULTS: dict[str, Callable[[Machine, float], None]] = {
    "cut": drop_packets, "pause": pause_node, "slow": limit_processor}


def inject_fault(machine: Machine, label: str, fault: str, target: str, start_time: float,
                 duration: float) -> None:
    """Cut off, pause or slow the node of a host, or each node of a rack, for the duration.

    `cut` drops packets with nft, as root. `slow` lets the node run for 5 ms of every 100.
    """
    if target not in (machine.host, machine.plan.servers[machine.host]):
        return
    sleep_until(start_time)
    start_time = time.time()
    FAULTS[fault](machine, start_time + duration)
    end_time = time.time()
    for suffix, start, end in (("", start_time, end_time),
                               (", second half", end_time - duration / 2, end_time - 0.3),
                               (", recovery", end_time, end_time + duration / 2)):
        machine.record_event("fault", label=label + suffix, start=start, end=max(start, end))


def freeze_node(machine: Machine, rack: str, start_time: float) -> None:
    """Stop each node of a rack with SIGSTOP during a view change. Cut the power afterwards.

    A view change takes milliseconds, which no power switch can hit. The node is drained first, and
    is stopped when the last of its groups starts the view change that makes it the primary again.
    """
    if machine.plan.servers[machine.host] != rack:
        return
    pid = get_node_pid(machine)
    status = machine.call_admin("node", "status")
    remaining_count = sum(replica["role"] == "primary" for replica in status["replicas"])
    sleep_until(start_time - 3)
    machine.call_admin("node", "drain", status["node_id"])
    sleep_until(start_time)
    with (machine.work_directory / "node.log").open("rb") as log:
        log.seek(0, os.SEEK_END)
        machine.call_admin("node", "undrain", status["node_id"])
        deadline = time.monotonic() + VIEW_CHANGE_TIMEOUT_S
        while remaining_count > 0 and time.monotonic() < deadline:
            time.sleep(0.0002)
            remaining_count -= log.read().count(b"event=view_change_started")
    os.kill(pid, signal.SIGSTOP)
    freeze_time = time.time()
    last_entries = {entry["group"]: entry for entry in read_log(machine)
                    if entry["event"] in VIEW_EVENTS}
    machine.record_event(
        "freeze", label="power cut", start=freeze_time, end=freeze_time + VIEW_CHANGE_TIMEOUT_S,
        build_id=status["build_id"], replica_count=len(status["replicas"]),
        view_change_count=sum(entry["event"] == "view_change_started"
                              for entry in last_entries.values()),
        led_groups=[group for group, entry in last_entries.items()
                    if int(entry["primary"]) == status["node_id"]])
    # Only these files are synced, so the power cut still discards the node's unsynced writes.
    for name in ("events.jsonl", "usage.jsonl", "node.log"):
        with (machine.work_directory / name).open("ab") as file:
            os.fsync(file)


def tear_table(shard_directory: Path) -> None:
    """Replaces the end of each slot's frame in one random copy, as an interrupted write would."""
    table_size = (shard_directory / "records-0").stat().st_size
    for position in range(0, table_size, SLOT_SIZE):
        with (shard_directory / f"records-{random.randrange(COPY_COUNT)}").open("r+b") as file:
            slot = os.pread(file.fileno(), SLOT_SIZE, position)
            magic, body_length = ENVELOPE.unpack_from(slot)
            if magic == b"VRLG":
                intact_size = random.randrange(ENVELOPE.size + body_length)
                os.pwrite(file.fileno(), bytes(byte ^ 0xff for byte in slot[intact_size:]),
                          position + intact_size)
                os.fsync(file)


def tear_records(machine: Machine, rack: str, volume: Path) -> None:
    """Tear one copy of every durable record on each server of a rack. Its node must be down."""
    if machine.plan.servers[machine.host] != rack:
        return
    if pid := find_process(machine, "node"):
        raise BenchmarkError(f"the node still runs with pid={pid}; cut the power or run `stop`")
    data_directory = get_data_directory(machine, volume)
    for shard_directory in data_directory.glob("shard-*"):
        tear_table(shard_directory)
    check = json.loads(capture_output(machine.work_directory / "vrlog", "storage", "check",
                                      data_directory, "--json"))
    if not check["findings"]:
        raise BenchmarkError(f"`storage check` found no damage in {data_directory}")
    machine.record_event("tear", replica_count=check["replica_count"])


def crash_control_primary(machine: Machine, volume: Path, start_time: float,
                          duration: float) -> None:
    """Kill the control primary at the start time, and restart it after the duration."""
    node_id = machine.plan.get_node_id(machine.host)
    if (machine.host not in machine.plan.list_control_hosts()
            or machine.call_admin("cluster", "status")["control_primary"] != node_id):
        return
    # A node that receives this command late may be the successor of the killed one.
    if 0 < start_time < time.time():
        raise BenchmarkError(f"start_time={start_time} has passed")
    sleep_until(start_time)
    start_time = time.time()
    stop_process(machine, "node", signal.SIGKILL)
    print(f"killed_node_id={node_id}")
    machine.record_event("phase", label="control failover", start=start_time,
                         end=start_time + duration, excluded_nodes=[node_id])
    sleep_until(start_time + duration)
    boot_node(machine, get_data_directory(machine, volume))
