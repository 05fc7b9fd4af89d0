"""Locates the binaries under test and runs commands."""

import os
import shutil
import struct
import subprocess
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar

SOURCE_DIRECTORY = Path(__file__).resolve().parents[2]
BUILD_DIRECTORY = SOURCE_DIRECTORY / "build/release"
# VRLOG_PRESET selects a sanitizer build of the node.
VRLOG = SOURCE_DIRECTORY / "build" / os.environ.get("VRLOG_PRESET", "release") / "vrlog"
VRLOG_BENCH = BUILD_DIRECTORY / "vrlog-bench"
NT_GNU_BUILD_ID = 3

CommandResult = subprocess.CompletedProcess[str]
Value = TypeVar("Value")


def run_command(*arguments: object, expected_status: int | None = 0, input_text: str = "",
                timeout: float = 300, **options: Any) -> CommandResult:
    """Runs a command and asserts its exit status, unless expected_status is None."""
    command = [str(argument) for argument in arguments]
    result = subprocess.run(command, input=input_text, capture_output=True, text=True,
                            errors="replace", timeout=timeout, **options)
    assert expected_status in (None, result.returncode), (
        f"{' '.join(command)} exited with status {result.returncode}, expected {expected_status}\n"
        f"{result.stdout[-4000:]}{result.stderr[-4000:]}")
    return result


def wait_until(get_value: Callable[[], Value], description: str, timeout: float = 60) -> Value:
    """Polls get_value and returns its first true value."""
    deadline = time.monotonic() + timeout
    while not (value := get_value()):
        assert time.monotonic() < deadline, f"timeout={timeout}s expired waiting for {description}"
        time.sleep(0.05)
    return value


def copy_as_new_build(source: Path, target: Path) -> Path:
    """Copies a binary, and changes the build ID in its ELF note."""
    content = bytearray(source.read_bytes())
    note_header = struct.pack("=I", NT_GNU_BUILD_ID) + b"GNU\0"
    position = content.index(note_header) + len(note_header)
    content[position:position + 8] = os.urandom(8)
    target.write_bytes(content)
    shutil.copymode(source, target)
    return target
