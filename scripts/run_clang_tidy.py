"""Runs clang-tidy on each file, except those that have passed with identical inputs."""

import argparse
import functools
import hashlib
import json
import os
import shlex
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

BUILD_DIRECTORY = Path("build/lint")
TIDY_COMMAND = ["clang-tidy-19", "-p", str(BUILD_DIRECTORY), "--quiet",
                "--extra-arg=-fno-caret-diagnostics"]
# Holds one empty file for each set of inputs that has passed.
CACHE_DIRECTORY = Path(os.environ.get("XDG_CACHE_HOME", Path.home() / ".cache"), "vrlog/clang-tidy")


@functools.cache
def hash_file(path: str) -> str:
    return hashlib.sha256(Path(path).read_bytes()).hexdigest()


def hash_inputs(compile_command: str, tidy_version: str) -> str:
    """Covers the checks, the flags and every included file, but not the checkout's location."""
    arguments = shlex.split(compile_command)
    output_index = arguments.index("-o")
    flags = arguments[1:output_index] + arguments[output_index + 2:]
    rule = subprocess.run(["clang++-19", "-M", "-w", *flags], stdout=subprocess.PIPE, text=True,
                          check=True).stdout
    paths = [".clang-tidy", *shlex.split(rule.replace("\\\n", " "))[1:]]
    text = "\n".join([tidy_version, *TIDY_COMMAND, *flags, *paths, *map(hash_file, paths)])
    return hashlib.sha256(text.replace(str(Path.cwd()), "").encode()).hexdigest()


def check_file(path: Path, compile_commands: dict[Path, str], tidy_version: str) -> bool:
    """A file without a compile command, such as a fuzzer, is checked in every run."""
    command = compile_commands.get(path.resolve())
    marker_path = CACHE_DIRECTORY / hash_inputs(command, tidy_version) if command else None
    if marker_path and marker_path.exists():
        return True
    has_passed = subprocess.run([*TIDY_COMMAND, path]).returncode == 0
    if has_passed and marker_path:
        marker_path.touch()
    return has_passed


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("job_count", type=int)
    parser.add_argument("paths", type=Path, nargs="+")
    arguments = parser.parse_args()
    entries = json.loads((BUILD_DIRECTORY / "compile_commands.json").read_text())
    check = functools.partial(
        check_file,
        compile_commands={Path(entry["file"]).resolve(): entry["command"] for entry in entries},
        tidy_version=subprocess.check_output([TIDY_COMMAND[0], "--version"], text=True))
    CACHE_DIRECTORY.mkdir(parents=True, exist_ok=True)
    paths = sorted(arguments.paths, key=os.path.getsize, reverse=True)
    with ThreadPoolExecutor(arguments.job_count) as executor:
        sys.exit(0 if all(list(executor.map(check, paths))) else 1)


if __name__ == "__main__":
    main()
