"""Starts processes on chosen CPUs and reads their resource usage."""

import os
import subprocess
import time
from collections.abc import Callable, Sequence
from pathlib import Path


class BenchmarkError(Exception):
    """A measurement has no valid result."""


def pin_command(cpus: Sequence[int], *arguments: object) -> list[str]:
    return ["taskset", "--cpu-list", ",".join(map(str, cpus)), *map(str, arguments)]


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


def read_peak_resident_mib(pid: int) -> float:
    status = Path(f"/proc/{pid}/status").read_text()
    return int(status.partition("VmHWM:")[2].split()[0]) / 1024
