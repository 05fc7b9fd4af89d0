"""Automatic balancing of skewed load on uneven disks."""

import json
import shutil
import time
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any

from harness.faults.loop_disk import LoopDisk
from suite.cluster import VrlogCluster
from suite.experiment import Experiment
from suite.processes import capture_output, poll_until
from suite.results import Target
from suite.server_metrics import MetricsMeter

MIB = 1 << 20
# Node n is in rack (n - 1) mod 3, so each rack has one disk of each size. The last three are added.
DISK_SIZES_MIB = [1024, 1536, 2560, 1536, 2560, 1024, 2560, 1024, 1536, 1024, 1536, 2048]
INITIAL_NODE_COUNT = 9
PARTITION_COUNT = 240
FINAL_USE = 0.8
RECORD_SIZE = 4000
# With its share of headers, parity and indexes.
STORED_RECORD_SIZE = 4150
# The busiest key has a twentieth of the records, and some partitions have no key.
SKEWED_LOAD = {"keys": 800, "zipf": 0.7, "record_size": RECORD_SIZE, "producers": 4, "threads": 2}
# The defaults suit disks that are a thousand times larger, and fill in weeks.
NODE_SETTINGS = {"shard_count": 1, "wal_size": "32MiB", "min_free_space": "16MiB"}
DELAY_S = 2


class UnevenCluster(VrlogCluster):
    """Each node has a file system of its own."""

    def start_nodes(self) -> None:
        for node_id in self.node_ids:
            if not (directory := self.get_data_directory(node_id)).exists():
                LoopDisk(directory, DISK_SIZES_MIB[node_id - 1] * MIB).mount()
        super().start_nodes()

    def stop_nodes(self) -> None:
        try:
            super().stop_nodes()
        finally:
            for directory in filter(Path.is_mount, map(self.get_data_directory, self.node_ids)):
                capture_output("umount", "--lazy", directory)

    def read_disks(self) -> dict[int, tuple[int, int]]:
        """Returns the used and the total bytes of each node."""
        usages = {node_id: shutil.disk_usage(self.get_data_directory(node_id))
                  for node_id in self.node_ids}
        return {node_id: (usage.total - usage.free, usage.total)
                for node_id, usage in usages.items()}

    def read_mean_use(self) -> float:
        used_sizes, total_sizes = zip(*self.read_disks().values())
        return float(sum(used_sizes) / sum(total_sizes))

    def list_events(self, *events: str) -> list[tuple[float, dict[str, str]]]:
        return sorted((entry for event in events for node_id in self.node_ids
                       for entry in self.read_log_events(node_id, event)),
                      key=lambda entry: entry[0])

    def wait_until_balanced(self) -> None:
        def is_balanced() -> bool:
            status = json.loads(self.run_admin("rebalance", "status", "--json"))
            return bool(status["is_complete"] and status["auto_balance"]["state"] == "balanced")

        # The status is that of the last check.
        time.sleep(DELAY_S)
        poll_until(is_balanced, "the balance", timeout_s=300)


@dataclass(frozen=True)
class Placement:
    """The state of a cluster before or after a phase."""

    partitions: Any
    change_count: int

    @classmethod
    def read_cluster(cls, cluster: UnevenCluster) -> "Placement":
        return cls(cluster.list_partitions(), len(cluster.list_events("targets_changed")))


def compute_unbalanced_disks(cluster: UnevenCluster, before: Placement,
                             after: Placement) -> list[tuple[int, int]]:
    """Returns what read_disks would if no replica had moved."""
    changes: Counter[int] = Counter()
    for old, new in zip(before.partitions, after.partitions):
        changes.update(dict.fromkeys(old["replicas"], new["stored_bytes"]))
        changes.subtract(dict.fromkeys(new["replicas"], new["stored_bytes"]))
    return [(used + changes[node_id], total)
            for node_id, (used, total) in cluster.read_disks().items()]


def compute_final_moved_size(cluster: UnevenCluster, before: Placement, after: Placement) -> int:
    """Counts each copy with the size that its partition has at the end."""
    size = 0
    for _, change in cluster.list_events("targets_changed")[before.change_count:]:
        topic_id, index = map(int, change["group"].split("-"))
        receivers = set(change["new_targets"].split(",")) - set(change["old_targets"].split(","))
        # The lower IDs are those of internal topics, which have no segments.
        if topic_id >= 16:
            size += len(receivers) * after.partitions[index]["stored_bytes"]
    return size


def write_rebalance_events(cluster: UnevenCluster, path: Path, start_time: float) -> None:
    """Writes the periods in which a rebalance ran, as events of vrlog-bench."""
    with path.open("w") as file:
        start_ms = None
        for event_time, fields in cluster.list_events("automatic_rebalance_started",
                                                      "rebalance_finished"):
            if fields["event"] != "rebalance_finished" and event_time > start_time:
                start_ms = start_ms or int(event_time * 1000)
            elif start_ms:
                print(json.dumps({"label": "rebalance", "start_ms": start_ms,
                                  "end_ms": int(event_time * 1000)}), file=file)
                start_ms = None


def measure_phase(experiment: Experiment, cluster: UnevenCluster, label: str, rate: int,
                  action: Callable[[], object]) -> None:
    """Runs action under load, and then waits for the end of all balancing."""
    events_path = experiment.output_directory / f"{experiment.case_name}-{label}.jsonl"
    before, meter, start_time = Placement.read_cluster(cluster), MetricsMeter(cluster), time.time()

    def run_action() -> None:
        action()
        write_rebalance_events(cluster, events_path, start_time)

    report = experiment.run_load(cluster, run_action, rate=rate, events=events_path,
                                 plot=events_path.with_suffix(".svg"), **SKEWED_LOAD).report
    cluster.wait_until_balanced()
    after, mean_use = Placement.read_cluster(cluster), cluster.read_mean_use()
    uses = [100 * used / total for used, total in cluster.read_disks().values()]
    unbalanced_disks = compute_unbalanced_disks(cluster, before, after)
    necessary_size = sum(max(0, used - mean_use * total) for used, total in unbalanced_disks)
    steady_ms = report["steady"]["append_latency"]["p99_ms"]
    values: dict[str, tuple[float, Target | None]] = {
        "mean use, %": (100 * mean_use, None),
        "fullest disk without moves, %": (
            max(100 * used / total for used, total in unbalanced_disks), None),
        "disks that became full": (len(cluster.list_events("disk_full")), ("<=", 0)),
        "failed appends": (report["total"]["error_count"], ("<=", 0)),
        "retried appends": (report["total"]["retry_count"], None),
        "spread of use, points": (max(uses) - min(uses), ("<=", 10)),
        "copied / necessary bytes": (
            meter.measure_delta().samples["vrlog_transferred_bytes_total"] / necessary_size,
            ("<=", 1.3)),
        "the same at final sizes": (
            compute_final_moved_size(cluster, before, after) / necessary_size, None),
        "rebalances": (len(report["events"]), None),
        "steady p99, ms": (steady_ms, None),
    }
    # It is null if no rebalance ran after the warm-up.
    if affected_ms := report["affected"]["append_latency"]["p99_ms"]:
        values["p99 in rebalances / steady p99"] = (affected_ms / steady_ms, ("<=", 2))
    for name, (value, target) in values.items():
        experiment.record_value(f"{label}: {name}", value, target)


def run_phases(experiment: Experiment, cluster: UnevenCluster) -> None:
    def add_nodes() -> None:
        time.sleep(experiment.duration_s)
        cluster.node_ids = range(1, len(DISK_SIZES_MIB) + 1)
        cluster.start_nodes()
        cluster.wait_until_balanced()
        time.sleep(experiment.duration_s)

    cluster.run_admin("cluster", "alter", f"--config=auto.balance.delay.ms={DELAY_S}s")
    fill_s = 12 * experiment.duration_s
    fill_size = sum(FINAL_USE * total - used for used, total in cluster.read_disks().values())
    # The duration is fixed, because an overloaded generator still sends its backlog after a stop.
    rate = int(fill_size / 3 / STORED_RECORD_SIZE / (fill_s + experiment.warmup_s))
    measure_phase(experiment, cluster, "filling", rate, lambda: time.sleep(fill_s))
    measure_phase(experiment, cluster, "growth", rate // 20, add_nodes)


def measure_automatic_balance(experiment: Experiment) -> None:
    """Skewed load fills nine uneven disks to four fifths, and then three nodes are added."""
    experiment = replace(experiment,
                         system=replace(experiment.system, cluster_class=UnevenCluster))
    with experiment.start_cluster(PARTITION_COUNT, 2, INITIAL_NODE_COUNT,
                                  **NODE_SETTINGS) as cluster:
        assert isinstance(cluster, UnevenCluster)
        run_phases(experiment, cluster)
