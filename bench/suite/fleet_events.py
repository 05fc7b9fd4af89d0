"""Evaluates the events that the nodes of a `vrlog dev` cluster log, and the machine's CPU time."""

import itertools
import os
import re
import threading
from collections import Counter
from datetime import datetime
from pathlib import Path

EVENT_PATTERN = re.compile(rb" event=(\w+)")
CPU_SAMPLE_INTERVAL_S = 5
UPGRADE_STAGES = ("preflight and permit", "handover", "boot", "catch-up")
# The start of each of those, and the end of the last.
STAGE_PATTERN = re.compile(
    rb'^time=(\S+) .*(?:step="(?:running the preflight|handing over|starting the new process|'
    rb'the new process has)|event=takeover_completed)', re.MULTILINE)


def read_busy_seconds() -> float:
    """Returns the user, nice, system, irq and softirq time of all CPUs."""
    fields = list(map(int, Path("/proc/stat").read_text().split()[1:8]))
    return (sum(fields) - fields[3] - fields[4]) / os.sysconf("SC_CLK_TCK")


class EventRecorder:
    """Records from __enter__ to __exit__."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.event_counts: Counter[str] = Counter()
        self.busy_core_counts: list[int] = []
        self.stage_seconds: dict[str, list[float]] = {stage: [] for stage in UPGRADE_STAGES}
        self._start_sizes: dict[Path, int] = {}
        self._is_stopped = threading.Event()
        self._sampler = threading.Thread(target=self._sample_cpus)

    def __enter__(self) -> "EventRecorder":
        self._start_sizes = {path: path.stat().st_size for path in self._list_logs()}
        self._sampler.start()
        return self

    def __exit__(self, *_: object) -> None:
        self._is_stopped.set()
        self._sampler.join()
        for path in self._list_logs():
            text = path.read_bytes()[self._start_sizes.get(path, 0):]
            self.event_counts.update(map(bytes.decode, EVENT_PATTERN.findall(text)))
            times = [datetime.fromisoformat(time.decode()) for time in STAGE_PATTERN.findall(text)]
            for stage, (start, end) in zip(UPGRADE_STAGES, itertools.pairwise(times)):
                self.stage_seconds[stage].append((end - start).total_seconds())

    def _list_logs(self) -> list[Path]:
        return list(self.directory.glob("node-*/*.log"))

    def _sample_cpus(self) -> None:
        previous_seconds = read_busy_seconds()
        while not self._is_stopped.wait(CPU_SAMPLE_INTERVAL_S):
            seconds = read_busy_seconds()
            self.busy_core_counts.append(
                round((seconds - previous_seconds) / CPU_SAMPLE_INTERVAL_S))
            previous_seconds = seconds
