"""LD_PRELOAD libraries that inject faults."""

from pathlib import Path

import pytest

from harness.commands import run_command


def preload_library(source_path: Path, directory: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    """Compiles the C file into directory, and preloads it into every later process of the test."""
    library_path = directory / f"{source_path.stem}.so"
    run_command("cc", "-shared", "-fPIC", "-o", library_path, source_path)
    monkeypatch.setenv("LD_PRELOAD", str(library_path))
