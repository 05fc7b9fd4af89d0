"""Samples where the time of a machine and of its process goes, and averages the samples."""

import os
import statistics
import time
from collections import defaultdict
from itertools import pairwise
from pathlib import Path
from typing import Any

from suite.processes import read_peak_resident_mib

TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
# Each is a cumulative number of seconds, so its rate is a number of cores or a share of the time.
COUNTERS = ("user", "kernel", "run_queue", "machine", "stolen", "idle", "disk_busy")


def read_run_queue_seconds(pid: int) -> float:
    """Returns how long the present threads of the process were runnable without a core."""
    return sum(int(path.read_text().split()[1])
               for path in Path(f"/proc/{pid}/task").glob("*/schedstat")) / 1e9


def read_disk_busy_seconds() -> float:
    """Returns how long the busiest block device has had a request in flight."""
    return max(int(line.split()[12])
               for line in Path("/proc/diskstats").read_text().splitlines()) / 1000


def sample_usage(pid: int) -> dict[str, float]:
    user, nice, system, idle, io_wait, interrupt, soft_interrupt, steal = map(
        int, Path("/proc/stat").read_text().split()[1:9])
    process_fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    ticks = {"user": int(process_fields[11]), "kernel": int(process_fields[12]),
             "machine": user + nice + system + interrupt + soft_interrupt,
             "stolen": steal, "idle": idle + io_wait}
    return {"time": round(time.time(), 3), "pid": pid,
            **{name: count / TICKS_PER_SECOND for name, count in ticks.items()},
            "run_queue": round(read_run_queue_seconds(pid), 3),
            "disk_busy": read_disk_busy_seconds(),
            "resident_mib": round(read_peak_resident_mib(pid))}


def compute_rates(samples: list[Any], start: float, end: float) -> dict[str, float]:
    """Covers the sample intervals that overlap start to end, except a change of process."""
    pairs = [(first, second) for first, second in pairwise(samples)
             if start < second["time"] and first["time"] < end and first["pid"] == second["pid"]]
    seconds = sum(second["time"] - first["time"] for first, second in pairs)
    # The run queue counter falls when a thread exits.
    return {name: round(sum(max(0, second[name] - first[name]) for first, second in pairs)
                        / seconds, 3) for name in COUNTERS if pairs}


def summarize_usage(results: list[Any], start: float, end: float) -> dict[str, Any]:
    """Returns the mean and the highest rate of each counter over the machines."""
    rates = defaultdict(list)
    for result in results:
        for name, rate in compute_rates(result["usage"], start, end).items():
            rates[name].append(rate)
    return {name: {"mean": round(statistics.mean(values), 3), "max": max(values)}
            for name, values in rates.items()}
