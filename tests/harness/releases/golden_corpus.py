"""Writes golden/format-N/ for each released format that has none, with the release that added it.

    PYTHONPATH=tests python3 tests/harness/releases/golden_corpus.py
"""

import contextlib
import tarfile
import tempfile
from pathlib import Path

from harness.cluster import Cluster, destroy_cluster
from harness.commands import run_command, wait_until
from harness.ports import BLOCK_SIZE, lock_ports
from harness.releases.release_binaries import RELEASES, get_binary, list_formats

# The oldest release of each format version.
FIRST_RELEASES = {version: release["version"]
                  for release in reversed(RELEASES) for version in list_formats(release)}
# They fill more than one interval of a segment's index.
LINES = [f"{index:0100}" for index in range(3000)]
CONSUMED_COUNT = 5
# A directory records its node's addresses, so the node always gets the same ones.
BASE_PORT = 18900
SETTINGS = {"shard_count": 1, "wal_size": "4MiB", "consumer_group_partition_count": 1}


def get_golden_path(version, name):
    return Path(__file__).parent / f"golden/format-{version}" / name


def consume_in_group(cluster, count):
    """Reads the next lines of the topic "lines" in a consumer group, and commits its offset."""
    return run_command("kcat", "-b", cluster.bootstrap, "-G", "readers", "-c", count, "-q",
                       "-X", "auto.offset.reset=earliest", "lines").stdout.split()


def fill_node(cluster, version):
    """Uses every stored feature of version, and leaves both checkpoints and WAL entries."""
    # A release can add two formats, and a new cluster starts at the higher one.
    if cluster.query_admin("upgrade", "status")["format_floor"] > version:
        cluster.run_admin("upgrade", "revert", "--format-version", version)
    cluster.create_topic("lines", replica_count=1, config={"retention.ms": -1})
    cluster.run_admin("user", "set", "reader", "--password-file=/dev/stdin", input_text="password")
    cluster.run_admin("user", "grant", "reader", "read", "--prefix=lines")
    cluster.produce_lines("lines", LINES[:-2])
    cluster.produce_lines("lines", LINES[-2:-1])
    assert consume_in_group(cluster, CONSUMED_COUNT) == LINES[:CONSUMED_COUNT]
    if version >= 2:
        cluster.run_client("partition", "delete-records", "lines", 0, "--before=1")
    cluster.run_dev("stop", 1)
    cluster.run_dev("start", 1)
    cluster.produce_lines("lines", LINES[-1:])
    cluster.run_dev("kill", 1)


def check_node(cluster, version):
    assert cluster.consume_lines("lines") == LINES[1 if version >= 2 else 0:]
    assert consume_in_group(cluster, 1) == [LINES[CONSUMED_COUNT]]
    assert cluster.query_admin("user", "list")["users"][0]["grants"][0]["right"] == "read"
    assert cluster.query_admin("upgrade", "status")["format_floor"] == version


@contextlib.contextmanager
def start_golden_node(directory, binary):
    def try_lock_ports():
        with contextlib.suppress(OSError):
            return lock_ports(BASE_PORT, BLOCK_SIZE)

    with wait_until(try_lock_ports, f"port {BASE_PORT}", timeout=300) as cleanup:
        cluster = Cluster(Path(directory), BASE_PORT)
        cleanup.callback(destroy_cluster, cluster)
        cluster.run_dev("up", "--nodes=1", "--base-port", BASE_PORT, "--binary", binary,
                        "--set=profile=small",
                        *(f"--set={key}={value}" for key, value in SETTINGS.items()))
        yield cluster


def write_corpus(version, binary):
    get_golden_path(version, "").mkdir(parents=True)
    for command in ("schemas", "samples"):
        get_golden_path(version, f"{command}.txt").write_text(
            run_command(binary, "format", command, version).stdout)
    with tempfile.TemporaryDirectory() as path, start_golden_node(path, binary) as cluster:
        fill_node(cluster, version)
        with tarfile.open(get_golden_path(version, "data.tar.xz"), "w:xz") as archive:
            archive.add(cluster.get_data_directory(1), "data")


if __name__ == "__main__":
    for format_version, release_version in FIRST_RELEASES.items():
        if not get_golden_path(format_version, "").exists():
            write_corpus(format_version, get_binary(release_version))
