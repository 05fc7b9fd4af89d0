"""Measures memory, descriptors and disk use, and checks that they do not grow."""

import contextlib
import os
import re
import statistics
from pathlib import Path

# The accepted growth. That of memory covers one huge page and the noise of the medians.
TOLERANCES = {"memory_bytes": 3 << 20, "descriptor_count": 16, "disk_bytes": 16 << 20}
# Caches still fill in the second quarter of a shorter run, which gets the wider limits below.
MIN_LONG_RUN_SECONDS = 3600
SHORT_RUN_TOLERANCES = TOLERANCES | {"memory_bytes": 8 << 20}
SHORT_RUN_GROWTH_FACTOR = 1.2

Sample = dict[str, int]


def measure_process(pid: int) -> Sample:
    memory_kibibytes, = re.findall(r"RssAnon:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())
    return {"memory_bytes": int(memory_kibibytes) << 10,
            "descriptor_count": len(os.listdir(f"/proc/{pid}/fd"))}


def measure_directory(data_directory: Path, excluded_topic_ids: list[int]) -> int:
    """Returns the size of all files but the segments of some topics."""
    total_size = 0
    for directory, _, names in os.walk(data_directory):
        if not any(Path(directory).match(f"{topic_id}-*/segments")
                   for topic_id in excluded_topic_ids):
            for name in names:
                with contextlib.suppress(FileNotFoundError):
                    total_size += Path(directory, name).stat().st_size
    return total_size


def compute_quarter_medians(samples: list[Sample], name: str) -> list[int]:
    values = [sample[name] for sample in samples]
    return [statistics.median_low(values[len(values) * index // 4:len(values) * (index + 1) // 4])
            for index in range(4)]


def find_growing_resources(samples: list[Sample], duration: float) -> list[str]:
    """Compares the last quarter of samples with the second. Caches fill during the first."""
    medians = {name: compute_quarter_medians(samples, name) for name in TOLERANCES}
    factor, tolerances = ((1.0, TOLERANCES) if duration >= MIN_LONG_RUN_SECONDS
                          else (SHORT_RUN_GROWTH_FACTOR, SHORT_RUN_TOLERANCES))
    return [name for name, tolerance in tolerances.items()
            if medians[name][3] > medians[name][1] * factor + tolerance]
