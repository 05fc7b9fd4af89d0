"""Starts processes on chosen CPUs and reads their resource usage."""

import os
import resource
import subprocess
import time
from collections.abc import Callable, Sequence
from contextlib import suppress
from pathlib import Path

# One node then has descriptors for the old and the new connection of 40,000 clients.
SUFFICIENT_DESCRIPTOR_LIMIT = 100_000


class BenchmarkError(Exception):
    """A measurement has no valid result."""


def format_flags(flags: dict[str, object]) -> list[str]:
    """A list repeats its option."""
    return [f"--{name.replace('_', '-')}={item}" for name, value in flags.items()
            for item in (value if isinstance(value, list) else [value])]


def pin_command(cpus: Sequence[int], *arguments: object) -> list[str]:
    return ["taskset", "--cpu-list", ",".join(map(str, cpus)), *map(str, arguments)]


def raise_descriptor_limit() -> int:
    """Returns the new RLIMIT_NOFILE. Only a privileged process can raise the hard limit."""
    limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    for new_limit in (limit, max(limit, SUFFICIENT_DESCRIPTOR_LIMIT)):
        with suppress(ValueError):
            resource.setrlimit(resource.RLIMIT_NOFILE, (new_limit, new_limit))
    return resource.getrlimit(resource.RLIMIT_NOFILE)[0]


def capture_output(*arguments: object) -> str:
    command = list(map(str, arguments))
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    if result.returncode != 0:
        raise BenchmarkError(f"{' '.join(command)} exited with status {result.returncode}: "
                             f"{result.stderr[-2000:].strip()}")
    return result.stdout


def poll_until(condition: Callable[[], object], goal: str, timeout_s: float = 120) -> None:
    deadline = time.monotonic() + timeout_s
    while not condition():
        if time.monotonic() > deadline:
            raise BenchmarkError(f"timed out after {timeout_s} s waiting for {goal}")
        time.sleep(0.1)


def measure_seconds(action: Callable[[], object]) -> float:
    start_time = time.monotonic()
    action()
    return time.monotonic() - start_time


def read_cpu_seconds(pid: int) -> float:
    """Returns the user and system time of all threads."""
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def read_resident_mib(pid: int, field_name: str = "VmRSS") -> float:
    status = Path(f"/proc/{pid}/status").read_text()
    return int(status.partition(f"{field_name}:")[2].split()[0]) / 1024


def read_peak_resident_mib(pid: int) -> float:
    return read_resident_mib(pid, "VmHWM")
