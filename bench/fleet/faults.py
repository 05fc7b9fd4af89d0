"""Faults of one server: a stop during view changes, torn durable records, and a crash."""

import json
import os
import random
import signal
import struct
import time
from pathlib import Path

from fleet.background import find_process, stop_process
from fleet.plan import Machine, sleep_until
from fleet.server import VIEW_EVENTS, boot_node, get_data_directory, read_log
from suite.processes import BenchmarkError, capture_output

VIEW_CHANGE_TIMEOUT_S = 5
SLOT_SIZE = 512
COPY_COUNT = 4
# The magic and the body length of a frame (docs/formats.md).
ENVELOPE = struct.Struct("<4s4xI8x")


def freeze_node(machine: Machine, rack: str, start_time: float) -> None:
    """Stop each node of a rack with SIGSTOP during a view change. Cut the power afterwards.

    A view change takes milliseconds, which no power switch can hit. The node is drained first, and
    is stopped when the last of its groups starts the view change that makes it the primary again.
    """
    if machine.plan.servers[machine.host] != rack:
        return
    pid = find_process(machine, "node")
    if pid is None:
        raise BenchmarkError(f"the node of host={machine.host} is not running")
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
