"""Processes that outlive a command."""

import contextlib
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

from fleet.plan import Machine, append_json_line
from fleet.usage import sample_usage
from suite.processes import poll_until


def spawn_process(machine: Machine, name: str, *arguments: object) -> subprocess.Popen[bytes]:
    """Writes NAME.log and NAME.pid. One of the arguments must name the work directory."""
    with (machine.work_directory / f"{name}.log").open("ab") as log:
        process = subprocess.Popen(list(map(str, arguments)), stdin=subprocess.DEVNULL,
                                   stdout=log, stderr=log, start_new_session=True)
    (machine.work_directory / f"{name}.pid").write_text(str(process.pid))
    return process


def find_process(machine: Machine, name: str) -> int | None:
    """Returns None if the process has ended, also if another process has reused its ID."""
    with contextlib.suppress(OSError, ValueError):
        pid = int((machine.work_directory / f"{name}.pid").read_text())
        if bytes(machine.work_directory) in Path(f"/proc/{pid}/cmdline").read_bytes():
            return pid
    return None


def stop_process(machine: Machine, name: str, signal_number: int = signal.SIGTERM) -> None:
    if pid := find_process(machine, name):
        os.kill(pid, signal_number)
        poll_until(lambda: not find_process(machine, name), f"the exit of {name} with pid={pid}")


def stop_machine(machine: Machine) -> None:
    """Kill every process that these commands started."""
    for name in ("load", "stock", "node", "monitor"):
        stop_process(machine, name, signal.SIGKILL)


def start_monitor(machine: Machine) -> None:
    if not find_process(machine, "monitor"):
        spawn_process(machine, "monitor", sys.executable, "-m", "fleet", "monitor",
                      "--host", machine.host, "--plan-directory", machine.plan_directory,
                      "--work-directory", machine.work_directory, "--binary", machine.binary)


def monitor_usage(machine: Machine) -> None:
    """Sample CPU time, disk time and memory each second. `start` runs this in the background."""
    while machine.work_directory.exists():
        if pid := find_process(machine, "node" if machine.is_server else "load"):
            # The process may exit between two reads.
            with contextlib.suppress(OSError, IndexError):
                append_json_line(machine.work_directory / "usage.jsonl", sample_usage(pid))
        time.sleep(1)
