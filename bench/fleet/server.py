"""Starts, rolls and inspects the node of one server."""

import json
import re
import time
from datetime import datetime
from pathlib import Path
from typing import Any

from fleet.background import find_process, spawn_process, start_monitor
from fleet.plan import (ADMIN_PORT_OFFSET, KAFKA_PORT_OFFSET, PEER_PORT_OFFSET, Machine,
                        sleep_until)
from fleet.roll_stages import PERMIT_WAIT_MESSAGE, STAGE_END_MESSAGES
from suite.processes import BenchmarkError, capture_output, poll_until

LOG_FIELD_PATTERN = re.compile(r'(\w+)=("(?:[^"\\]|\\.)*"|\S*)')
VIEW_EVENTS = ("view_change_started", "view_started")


def get_data_directory(machine: Machine, volume: Path) -> Path:
    return volume / f"node-{machine.plan.get_node_id(machine.host)}"


def read_log(machine: Machine) -> list[dict[str, Any]]:
    """Returns the fields of each log line, with time as a Unix time."""
    entries = []
    for line in (machine.work_directory / "node.log").read_text(errors="replace").split("\n")[:-1]:
        fields = dict(LOG_FIELD_PATTERN.findall(line))
        if "time" in fields and "event" in fields:
            entries.append({**fields, "time": datetime.fromisoformat(fields["time"]).timestamp()})
    return entries


def write_config(machine: Machine, data_directory: Path) -> Path:
    plan = machine.plan
    node_id = plan.get_node_id(machine.host)
    settings: dict[str, object] = {
        "node_id": node_id, "rack": plan.servers[machine.host], "data_directory": data_directory,
        "seeds": plan.format_addresses(plan.list_control_hosts(), PEER_PORT_OFFSET),
        "pid_file": "node.pid", "binary_link": "vrlog",
        "tls_ca_file": machine.plan_directory / "ca.crt",
        "tls_certificate_file": machine.plan_directory / f"node-{node_id}.crt",
        "tls_key_file": machine.plan_directory / f"node-{node_id}.key"}
    for name, offset in [("kafka", KAFKA_PORT_OFFSET), ("peer", PEER_PORT_OFFSET),
                         ("admin", ADMIN_PORT_OFFSET)]:
        settings[f"{name}_listen_address"] = "{}:{}".format(
            *plan.get_listen_address(machine.host, offset))
        settings[f"{name}_advertised_address"] = plan.format_addresses([machine.host], offset)
    lines = [f"{key} = {json.dumps(value, default=str)}" for key, value in settings.items()]
    path = machine.work_directory / "node.toml"
    path.write_text("\n".join([*lines, *plan.settings, ""]))
    return path


def boot_node(machine: Machine, data_directory: Path) -> None:
    data_directory.mkdir(exist_ok=True)
    link = machine.work_directory / "vrlog"
    start_time = time.time()
    process = spawn_process(machine, "node", link if link.exists() else machine.binary,
                            "node", "start", "--config", write_config(machine, data_directory))

    def is_serving() -> bool:
        if process.poll() is not None:
            last_line = (machine.work_directory / "node.log").read_text().splitlines()[-1:]
            raise BenchmarkError(f"the node exited with status={process.returncode}: {last_line}")
        return any(entry["event"] == "process_serving" and entry["time"] >= start_time
                   for entry in read_log(machine))

    poll_until(is_serving, "the node to listen")


def start_node(machine: Machine, volume: Path) -> None:
    """Start the node unless it runs. A restart boots its last binary and waits for readiness."""
    start_monitor(machine)
    if find_process(machine, "node"):
        return
    data_directory = get_data_directory(machine, volume)
    is_restart = data_directory.exists() and any(data_directory.iterdir())
    start_time = time.time()
    boot_node(machine, data_directory)
    if is_restart:
        poll_until(lambda: machine.call_admin("node", "status")["is_ready"], "readiness")
        machine.record_event("restart", label="restart", start=start_time, end=time.time())


def roll_node(machine: Machine, target_binary: Path, label: str, every: int,
              start_time: float, rack_interval: float) -> None:
    """Run `node upgrade`, unless the node already runs the target binary."""
    if (machine.plan.get_node_id(machine.host) % every != 0
            or target_binary.samefile(machine.work_directory / "vrlog")):
        return
    rack_index = machine.plan.list_racks().index(machine.plan.servers[machine.host])
    sleep_until((start_time or time.time()) + rack_index * rack_interval)
    request_time = time.time()
    capture_output(machine.work_directory / "vrlog", "node", "upgrade", "--binary", target_binary,
                   "--config", machine.work_directory / "node.toml", "--timeout", "10m")
    end_time = time.time()
    steps = [entry for entry in read_log(machine)
             if entry["event"] == "upgrade_progress" and entry["time"] >= request_time]

    def list_steps(prefix: str) -> list[Any]:
        return [step for step in steps if step["step"].startswith(f'"{prefix}')]

    stage_ends = {"preflight": steps[1]["time"],
                  **{stage: list_steps(message)[0]["time"]
                     for stage, message in STAGE_END_MESSAGES.items()}, "catch-up": end_time}
    obstacles = {re.sub(r"\d+", "N", step["step"].strip('"').removeprefix(PERMIT_WAIT_MESSAGE))
                 for step in list_steps(PERMIT_WAIT_MESSAGE)}
    # The wait for a permit disturbs no client, so it belongs to neither window.
    machine.record_event("preflight", label=label, start=request_time, end=stage_ends["preflight"])
    machine.record_event("roll", label=label, request=request_time, start=stage_ends["permit"],
                         end=end_time, stage_ends=stage_ends, obstacles=sorted(obstacles))


def collect_server(machine: Machine, output_directory: Path) -> None:
    """Write the server's events, view changes, warnings and CPU samples to one file."""
    log = read_log(machine)
    machine.write_result(
        output_directory, node_id=machine.plan.get_node_id(machine.host),
        is_running=find_process(machine, "node") is not None,
        views=[(entry["time"], entry["group"], int(entry["primary"]))
               for entry in log if entry["event"] == "view_started"],
        warnings=[entry["event"] for entry in log if entry["level"] not in ("debug", "info")])
