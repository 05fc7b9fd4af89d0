"""Writes what golden/ lacks for a released format or a release, with that release's binary.

    make build releases && PYTHONPATH=tests python3 -m harness.releases.golden_corpus
"""

import contextlib
import tarfile
import tempfile
from pathlib import Path

from harness.clients.transactions import create_transactional_producer, write_transaction
from harness.cluster import destroy_cluster
from harness.commands import VRLOG, run_command, wait_until
from harness.faults.cluster import FaultCluster
from harness.ports import BLOCK_SIZE, lock_ports
from harness.releases.release_binaries import RELEASES, get_binary, list_formats

# The oldest release of each format version.
FIRST_RELEASES = {version: release["version"]
                  for release in reversed(RELEASES) for version in list_formats(release)}
# The oldest release of a format has stored one node in golden/format-N/. Each of the others has
# stored a cluster of CLUSTER_SIZE nodes in golden/release-VERSION/, at its highest format.
LATER_RELEASES = {release["version"]: release["max_format_version"] for release in RELEASES
                  if release["version"] not in FIRST_RELEASES.values()}
CLUSTER_SIZE = 3
# They fill more than one interval of a segment's index.
LINES = [f"{index:0100}" for index in range(3000)]
CONSUMED_COUNT = 5
TABLE_VALUES = ["kept", "replacement", "last"]
# A directory records its node's addresses, so the node always gets the same ones.
BASE_PORT = 18900
SETTINGS = {"shard_count": 1, "wal_size": "4MiB", "consumer_group_partition_count": 1}


def get_golden_path(version, name):
    return Path(__file__).parent / f"golden/format-{version}" / name


def get_cluster_archive(release_version):
    return Path(__file__).parent / f"golden/release-{release_version}/data.tar.xz"


class GoldenCluster(FaultCluster):
    """It runs `vrlog dev` of its own binary, because this build's refuses earlier releases."""
    binary = VRLOG

    def run_dev(self, command, *arguments, **options):
        return run_command(self.binary, "dev", command, "--dir", self.directory, *arguments,
                           **options)


def consume_in_group(cluster, count):
    """Reads the next lines of the topic "lines" in a consumer group, and commits its offset."""
    return run_command("kcat", "-b", cluster.bootstrap, "-G", "readers", "-c", count, "-q",
                       "-X", "auto.offset.reset=earliest", "lines").stdout.split()


def fill_format_8_topics(cluster):
    """Stores a compacted topic, and a committed, an aborted and an open transaction."""
    cluster.create_topic("table", 1, len(cluster.node_ids),
                         config={"cleanup.policy": "compact", "max.compaction.lag.ms": 1})
    for lines in (["a:replaced", "b:kept"], ["a:replacement"], ["c:last"]):
        cluster.produce_lines("table", lines, "--key-separator=:")
    wait_until(lambda: cluster.consume_lines("table") == TABLE_VALUES, "compaction")
    cluster.create_topic("ledger", 1, len(cluster.node_ids), config={"retention.ms": -1})
    producer = create_transactional_producer(cluster.bootstrap, "writer")
    for value, is_committed in (("committed", True), ("aborted", False), ("open", None)):
        write_transaction(producer, "ledger", [value], is_committed)


def check_format_8_topics(cluster):
    assert cluster.consume_lines("table") == TABLE_VALUES
    assert cluster.consume_lines("ledger") == ["committed"]
    # The successor aborts the open transaction.
    producer = create_transactional_producer(cluster.bootstrap, "writer")
    write_transaction(producer, "ledger", ["successor"])
    wait_until(lambda: cluster.consume_lines("ledger") == ["committed", "successor"], "the commit")


def fill_cluster(cluster, version):
    """Uses every stored feature of version, and leaves both checkpoints and WAL entries."""
    # A release can add two formats, and a new cluster starts at the higher one.
    if cluster.query_admin("upgrade", "status")["format_floor"] > version:
        cluster.run_admin("upgrade", "revert", "--format-version", version)
    cluster.create_topic("lines", 1, len(cluster.node_ids), config={"retention.ms": -1})
    cluster.run_admin("user", "set", "reader", "--password-file=/dev/stdin", input_text="password")
    if version >= 8:
        cluster.run_admin("cluster", "alter", "--config=acl.restrict.anonymous=false")
        fill_format_8_topics(cluster)
    cluster.run_admin("user", "grant", "reader", "read", "--prefix=lines")
    cluster.produce_lines("lines", LINES[:-2])
    cluster.produce_lines("lines", LINES[-2:-1])
    assert consume_in_group(cluster, CONSUMED_COUNT) == LINES[:CONSUMED_COUNT]
    if version >= 2:
        cluster.run_client("partition", "delete-records", "lines", 0, "--before=1")
    cluster.run_dev("stop", *cluster.node_ids)
    cluster.run_dev("start", *cluster.node_ids)
    cluster.produce_lines("lines", LINES[-1:])
    cluster.run_dev("kill", *cluster.node_ids)


def check_cluster(cluster, version):
    assert cluster.consume_lines("lines") == LINES[1 if version >= 2 else 0:]
    assert consume_in_group(cluster, 1) == [LINES[CONSUMED_COUNT]]
    assert cluster.query_admin("user", "list")["users"][0]["grants"][0]["right"] == "read"
    assert cluster.query_admin("upgrade", "status")["format_floor"] == version
    if version >= 8:
        check_format_8_topics(cluster)


@contextlib.contextmanager
def start_golden_cluster(directory, binary, node_count=1):
    def try_lock_ports():
        with contextlib.suppress(OSError):
            return lock_ports(BASE_PORT, BLOCK_SIZE)

    with wait_until(try_lock_ports, f"port {BASE_PORT}", timeout=300) as cleanup:
        cluster = GoldenCluster(Path(directory), BASE_PORT)
        cluster.binary = binary
        cleanup.callback(destroy_cluster, cluster)
        cluster.run_dev("up", "--nodes", node_count, "--base-port", BASE_PORT,
                        "--set=profile=small",
                        *(f"--set={key}={value}" for key, value in SETTINGS.items()))
        yield cluster


def write_corpus(version, binary):
    get_golden_path(version, "").mkdir(parents=True)
    for command in ("schemas", "samples"):
        get_golden_path(version, f"{command}.txt").write_text(
            run_command(binary, "format", command, version).stdout)
    with tempfile.TemporaryDirectory() as path, start_golden_cluster(path, binary) as cluster:
        fill_cluster(cluster, version)
        with tarfile.open(get_golden_path(version, "data.tar.xz"), "w:xz") as archive:
            archive.add(cluster.get_data_directory(1), "data")


def write_cluster_archive(release_version, version):
    get_cluster_archive(release_version).parent.mkdir()
    with (tempfile.TemporaryDirectory() as path,
          start_golden_cluster(path, get_binary(release_version), CLUSTER_SIZE) as cluster):
        fill_cluster(cluster, version)
        with tarfile.open(get_cluster_archive(release_version), "w:xz") as archive:
            for node_id in cluster.node_ids:
                archive.add(cluster.get_data_directory(node_id), f"node-{node_id}/data")


if __name__ == "__main__":
    for format_version, release_version in FIRST_RELEASES.items():
        if not get_golden_path(format_version, "").exists():
            write_corpus(format_version, get_binary(release_version))
    for release_version, format_version in LATER_RELEASES.items():
        if not get_cluster_archive(release_version).exists():
            write_cluster_archive(release_version, format_version)
