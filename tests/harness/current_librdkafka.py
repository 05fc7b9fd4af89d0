"""Builds a current librdkafka, from the source in Confluent's npm package."""

import fcntl
import functools
import json
import os
import tarfile
import tempfile
from pathlib import Path

from harness.commands import SOURCE_DIRECTORY, run_command

LIBRDKAFKA_VERSION = "2.16.0"
PACKAGE = "@confluentinc/kafka-javascript@1.11.1"
PACKAGE_INTEGRITY = ("sha512-jx2428jbVRA4IbRdRyypyn85BLuRGE07FeCnhnGn4AlW/UM8RShCs8EtK9/"
                     "nr3qbDhxv3g/5+5qgufH2ilQ0Hw==")


def compile_library(directory: Path) -> Path:
    [package] = json.loads(run_command("npm", "pack", "--json", "--ignore-scripts",
                                       "--prefer-offline", PACKAGE, cwd=directory).stdout)
    assert package["integrity"] == PACKAGE_INTEGRITY
    with tarfile.open(directory / package["filename"]) as archive:
        archive.extractall(directory)
    source_directory = directory / "package/deps/librdkafka"
    run_command("./configure", "--no-download", "--disable-curl", "--disable-gssapi",
                "--disable-optimization", "--disable-debug-symbols", cwd=source_directory)
    run_command("make", f"--jobs={len(os.sched_getaffinity(0))}", "librdkafka.so.1",
                cwd=source_directory / "src")
    return source_directory / "src/librdkafka.so.1"


@functools.cache
def build_current_librdkafka() -> Path:
    """Returns the directory of librdkafka.so.1, which test processes and runs share."""
    directory = SOURCE_DIRECTORY / "build" / f"librdkafka-{LIBRDKAFKA_VERSION}"
    directory.mkdir(parents=True, exist_ok=True)
    with (directory / "lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not (directory / "librdkafka.so.1").exists():
            with tempfile.TemporaryDirectory(dir=directory) as build_directory:
                compile_library(Path(build_directory)).rename(directory / "librdkafka.so.1")
    return directory


if __name__ == "__main__":
    build_current_librdkafka()
