"""Read errors in real processes, which change no stored byte."""

import contextlib
from collections.abc import Iterator, Mapping
from pathlib import Path

import pytest

from harness.preload import preload_library

WHOLE_FILE = range(1 << 40)


class ReadFaults:
    def __init__(self, directory: Path, monkeypatch: pytest.MonkeyPatch) -> None:
        """Affects only the processes that start afterwards."""
        self.path = directory / "read-faults"
        monkeypatch.setenv("READ_FAULTS", str(self.path))
        preload_library(Path(__file__).with_name("fail_reads.c"), directory, monkeypatch)

    @contextlib.contextmanager
    def fail_reads(self, byte_ranges: Mapping[str, range]) -> Iterator[None]:
        """The keys are patterns of absolute paths, in which * also matches a slash."""
        self.path.write_text("".join(f"{positions.start} {positions.stop} {pattern}\n"
                                     for pattern, positions in byte_ranges.items()))
        yield
        self.path.unlink()
