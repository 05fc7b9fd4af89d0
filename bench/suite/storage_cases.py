"""Cases about retained data and the disk."""

import json
import os
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from functools import partial
from pathlib import Path

from harness.faults.loop_disk import LoopDisk
from harness.faults.resources import measure_process
from suite.cluster import NODE_IDS, TOPIC, VrlogCluster
from suite.experiment import FLEET_LOAD, Experiment, Measurement
from suite.lookup_cases import record_seeks
from suite.processes import BenchmarkError, capture_output, measure_seconds, poll_until
from suite.roofline import measure_read_bytes_per_second

# 3.2 TB in segments of the default 256 MiB.
SEGMENT_COUNT = 12_000
# A segment below 128 KiB has no index file.
SMALL_SEGMENT_SIZE = "160KiB"
WRITE_DELAY_S = 0.05


def count_files(cluster: VrlogCluster, node_id: int, pattern: str = "*/segments/*.segment") -> int:
    return sum(1 for _ in cluster.get_data_directory(node_id).glob(f"*/{pattern}"))


def record_resources(experiment: Experiment, cluster: VrlogCluster, label: str) -> None:
    sample = measure_process(cluster.list_pids()[0])
    experiment.record_value(f"{label}: anonymous MiB", sample["memory_bytes"] / 2**20)
    experiment.record_value(f"{label}: open files", sample["descriptor_count"])


def record_boot(experiment: Experiment, cluster: VrlogCluster, label: str) -> None:
    """Kills node 1, and measures the time from its start until it listens."""
    cluster.run_dev(cluster.generator_cpus, "kill", 1)
    seconds = measure_seconds(partial(cluster.run_dev, cluster.get_node_cpus(1), "start", 1))
    experiment.record_value(f"{label}: boot, s", seconds, ("<=", 1))
    poll_until(lambda: all(1 in partition["in_sync_replicas"]
                           for partition in cluster.list_partitions()), "node 1 to catch up")
    record_resources(experiment, cluster, label)


def record_disturbance(experiment: Experiment, load: Measurement, undisturbed: Measurement) -> None:
    experiment.record_value("p99, ms", load.get_latency_ms())
    experiment.record_value("p99 / undisturbed p99",
                            load.get_latency_ms() / undisturbed.get_latency_ms(), ("<=", 2))
    experiment.record_value("longest stall, ms", load.report["total"]["longest_stall_ms"])


def measure_boot(experiment: Experiment) -> None:
    """Boot after SIGKILL, memory and open files with 1, 10 and 100 times the retained data."""
    with experiment.start_vrlog_cluster(9) as cluster:
        size = 0
        for label, megabytes_per_second in (("1x", 4), ("10x", 36), ("100x", 360)):
            size += experiment.store_data(cluster, megabytes_per_second)
            experiment.record_value(f"{label}: retained MB", size / 1e6)
            record_boot(experiment, cluster, label)


def measure_segments(experiment: Experiment) -> None:
    """Boot, memory, open files and seeks with the 12,000 segments and indexes of 3 TB."""
    partition_count = 10
    with experiment.start_vrlog_cluster(0, node_count=1) as cluster:
        cluster.run_admin("topic", "create", TOPIC, "--partitions", partition_count,
                          "--replicas", 1, "--config", f"segment.bytes={SMALL_SEGMENT_SIZE}")
        record_boot(experiment, cluster, "empty")
        experiment.run_load(
            cluster, partial(poll_until, lambda: count_files(cluster, 1) >= SEGMENT_COUNT,
                             f"{SEGMENT_COUNT} segments", timeout_s=600),
            producers=4 * partition_count, partitions_per_producer=1, batch=8, record_size=1000)
        experiment.record_value("segments", count_files(cluster, 1))
        experiment.record_value("indexes", count_files(cluster, 1, "*/segments/*.index"))
        record_boot(experiment, cluster, "full")
        record_seeks(experiment, cluster)
        record_resources(experiment, cluster, "after the seeks")


def measure_catch_up(experiment: Experiment) -> None:
    """The time from a killed node's start until it is in sync, at 7,500 appends/s."""
    def restart_node() -> None:
        cluster.run_dev(cluster.generator_cpus, "kill", NODE_IDS[-1])
        time.sleep(experiment.duration_s)
        cluster.wait_until_out_of_sync(NODE_IDS[-1])
        experiment.record_value("seconds",
                                measure_seconds(partial(cluster.rebuild_node, NODE_IDS[-1])))

    with experiment.start_vrlog_cluster() as cluster:
        experiment.run_load(cluster, restart_node, **FLEET_LOAD)


def measure_read_bandwidth(experiment: Experiment) -> None:
    """An unthrottled replay of cold data, against direct reads by fio."""
    with experiment.start_vrlog_cluster() as cluster:
        size = experiment.store_cold_data(cluster)
        command = experiment.make_bench_command(
            cluster, "read", consumer_threads=min(8, len(cluster.generator_cpus)))
        initial_cpu_seconds = cluster.read_cpu_seconds()
        start_time = time.monotonic()
        read_count = json.loads(capture_output(*command))["check"]["read_count"]
        rate = size / (time.monotonic() - start_time)
        cpu_seconds = cluster.read_cpu_seconds() - initial_cpu_seconds
    if read_count * 1000 != size:
        raise BenchmarkError(f"read_count={read_count} differs from the {size // 1000} appends")
    disk_rate = measure_read_bytes_per_second(experiment.data_directory)
    experiment.record_value("MB/s", rate / 1e6)
    experiment.record_value("CPU of the nodes, s/GB", cpu_seconds / size * 1e9)
    experiment.record_value("% of disk read bandwidth", 100 * rate / disk_rate, (">=", 75))


def has_unlinked_segment(pid: int) -> bool:
    for link in Path(f"/proc/{pid}/fd").iterdir():
        with suppress(FileNotFoundError):
            if link.readlink().name.endswith(".segment (deleted)"):
                return True
    return False


def measure_deletion(experiment: Experiment) -> None:
    """Append latency while retention deletes all segments of another topic."""
    def delete_segments() -> None:
        cluster.run_admin("topic", "alter", expiring_topic, "--config=retention.ms=1000", "--force")
        poll_until(lambda: not any(path.exists() for path in paths), "the deletion of segments")
        poll_until(lambda: not any(map(has_unlinked_segment, cluster.list_pids())),
                   "the nodes to free the blocks", timeout_s=300)
        # The file system can discard the blocks later still.
        time.sleep(1)

    expiring_topic = f"{TOPIC}-expiring"
    with experiment.start_vrlog_cluster() as cluster:
        cluster.create_topic(expiring_topic, len(NODE_IDS))
        experiment.store_data(cluster, 250, expiring_topic)
        paths = list(cluster.directory.glob("node-*/data/*/*/segments/*.segment"))
        os.sync()
        undisturbed = experiment.run_load(cluster, **FLEET_LOAD)
        experiment.record_value("deleted MB", sum(path.stat().st_size for path in paths) / 1e6)
        load = experiment.run_load(cluster, delete_segments, **FLEET_LOAD)
    experiment.record_value("seconds", load.report["duration_s"])
    experiment.record_value("undisturbed p99, ms", undisturbed.get_latency_ms())
    record_disturbance(experiment, load, undisturbed)


@contextmanager
def move_to_loop_disk(cluster: VrlogCluster, node_id: int) -> Iterator[LoopDisk]:
    """Refills the node on a file system of its own. Stops the cluster on exit."""
    with ExitStack() as cleanup:
        cluster.wipe_node(node_id)
        cluster.get_data_directory(node_id).rmdir()
        disk = LoopDisk(cluster.get_data_directory(node_id), 2 << 30)
        disk.mount()
        # The kernel can hold a node's files for a moment after it has stopped.
        cleanup.callback(capture_output, "umount", "--lazy", disk.mount_point)
        cleanup.callback(cluster.stop_nodes)
        cluster.rebuild_node(node_id)
        yield disk


def measure_slow_disk(experiment: Experiment) -> None:
    """Append latency while one node's writes take up to 50 ms. It needs root."""
    def delay_writes() -> None:
        end_time = time.monotonic() + experiment.duration_s
        while time.monotonic() < end_time:
            with disk.block_writes():
                time.sleep(WRITE_DELAY_S)
            time.sleep(0.002)

    with experiment.start_vrlog_cluster() as cluster:
        undisturbed = experiment.run_load(cluster, **FLEET_LOAD)
        with move_to_loop_disk(cluster, NODE_IDS[-1]) as disk:
            load = experiment.run_load(cluster, delay_writes, **FLEET_LOAD)
    record_disturbance(experiment, load, undisturbed)
