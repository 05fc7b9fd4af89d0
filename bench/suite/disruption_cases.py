"""What librdkafka with its default back-off experiences while nodes are disrupted."""

import json
import os
import re
import signal
import time
from collections.abc import Callable, Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, ExitStack, nullcontext
from functools import partial
from pathlib import Path
from typing import Any, BinaryIO

from harness.commands import copy_as_new_build
from suite.cluster import NODE_IDS, TOPIC, VrlogCluster
from suite.experiment import Experiment
from suite.processes import poll_until

# Three times the 2,500 appends/s that a node of the reference fleet leads.
PEAK_RATE_PER_NODE = 3 * 2500
PEAK_LOAD = {"driver": "rdkafka", "rate": PEAK_RATE_PER_NODE * len(NODE_IDS), "producers": 3,
             "threads": 3, "consumer_threads": 1}
# An event lasts this much longer than its command, so that it includes the return of primaries.
RECOVERY_S = 5
# For a command that waits for recovery itself. Steady samples would dilute the percentiles.
SHORT_RECOVERY_S = 0.02
OUTAGE_S = 3
MAX_STALL_MS = 25
ROLL_LIMITS = {
    "errors and retries": 0, "p99 / steady p99": 2, "p99.9, ms": 10,
    "longest stall, ms": MAX_STALL_MS, "consumer p99 / steady p99": 2, "consumer p99.9, ms": 10,
    "longest consumer stall, ms": MAX_STALL_MS}

PRIMARY_EVENT = re.compile(
    r"^time=(\S+) \S+ \S+ event=(handover_started|view_started) group=(\S+) \S+ \w+=(\d+)", re.M)


def run_events(experiment: Experiment, cluster: VrlogCluster,
               actions: Mapping[str, Callable[[], object]], recovery_s: float = RECOVERY_S,
               enclose_event: Callable[[str], AbstractContextManager[object]] = nullcontext,
               event_fields: Mapping[str, Mapping[str, object]] | None = None,
               **flags: object) -> Any:
    """Runs each action as an event with its key as the label, and returns the load's report.
    The entry and exit of enclose_event(label) are no part of the event. event_fields holds further
    fields of the events file by label."""
    events_path = experiment.output_directory / f"{experiment.case_name}.jsonl"
    with events_path.open("w", buffering=1) as events:
        def run_actions() -> None:
            steady_s = experiment.duration_s / (len(actions) + 1)
            for label, action in actions.items():
                with enclose_event(label):
                    time.sleep(steady_s)
                    start_ms = time.time_ns() // 10**6
                    action()
                    time.sleep(recovery_s)
                    print(json.dumps({"label": label, "start_ms": start_ms,
                                      "end_ms": time.time_ns() // 10**6,
                                      **(event_fields or {}).get(label, {})}), file=events)
            time.sleep(steady_s)

        return experiment.run_load(
            cluster, run_actions, events=events_path, plot=events_path.with_suffix(".svg"),
            **{**PEAK_LOAD, **flags}).report


def record_impact(experiment: Experiment, report: Any, limits: Mapping[str, float],
                  prefix: str = "") -> None:
    """Records the union of the report's events. limits holds the targets by row name."""
    affected, steady = report["affected"], report["steady"]
    latency, delivery = affected["append_latency"], affected["delivery_latency"]
    values = {
        "errors and retries": affected["error_count"] + affected["retry_count"],
        "p99 / steady p99": latency["p99_ms"] / steady["append_latency"]["p99_ms"],
        "p99.9, ms": latency["p999_ms"],
        "consumer p99 / steady p99": delivery["p99_ms"] / steady["delivery_latency"]["p99_ms"],
        "consumer p99.9, ms": delivery["p999_ms"],
        "longest stall, ms": affected["longest_stall_ms"],
        "longest consumer stall, ms": affected["longest_consumer_stall_ms"],
        "steady p99, ms": steady["append_latency"]["p99_ms"],
        "longest steady stall, ms": steady["longest_stall_ms"],
    }
    for name, value in values.items():
        experiment.record_value(prefix + name, value,
                                ("<=", limits[name]) if name in limits else None)


def record_event_stalls(experiment: Experiment, report: Any) -> None:
    for event in report["events"]:
        experiment.record_value(f"{event['label']}: longest stall, ms", event["longest_stall_ms"],
                                ("<=", MAX_STALL_MS))
        experiment.record_value(f"{event['label']}: errors and retries",
                                event["error_count"] + event["retry_count"])
    experiment.record_value("longest steady stall, ms", report["steady"]["longest_stall_ms"])


def disrupt_each_node(experiment: Experiment, cluster: VrlogCluster, label: str,
                      disrupt_node: Callable[[VrlogCluster, int], None],
                      recovery_s: float = RECOVERY_S) -> Any:
    """Every partition has a replica on every node, so each event affects all partitions."""
    return run_events(experiment, cluster, {
        f"{label} node {node_id}": partial(disrupt_node, cluster, node_id)
        for node_id in NODE_IDS}, recovery_s)


def measure_disruptions(experiment: Experiment, disrupt_node: Callable[[VrlogCluster, int], None],
                        limits: Mapping[str, float]) -> None:
    with experiment.start_vrlog_cluster() as cluster:
        report = disrupt_each_node(experiment, cluster, experiment.case_name, disrupt_node)
    record_impact(experiment, report, limits)


def copy_binary(experiment: Experiment) -> Path:
    """Returns a copy of the measured binary with another build ID."""
    binary = copy_as_new_build(experiment.system.binary, experiment.data_directory / "vrlog-copy")
    os.sync()
    return binary


def read_new_lines(log: BinaryIO) -> str:
    """Leaves an incomplete last line for the next call."""
    lines, _, remainder = log.read().rpartition(b"\n")
    log.seek(-len(remainder), os.SEEK_CUR)
    return lines.decode()


def upgrade_nodes(binary: Path, cluster: VrlogCluster, *node_ids: int) -> None:
    """Starts all upgrades at once, and returns when every group has its initial primary again."""
    initial_primaries: dict[str, int] = {}
    primaries: dict[str, int] = {}

    # Parsing the whole logs of thousands of groups at each poll would take a core from the nodes.
    def have_primaries_returned() -> bool:
        events = sorted((*match, node_id) for node_id, log in logs.items()
                        for match in PRIMARY_EVENT.findall(read_new_lines(log)))
        for _, event, group, primary, node_id in events:
            if event == "handover_started" and node_id in node_ids:
                initial_primaries.setdefault(group, node_id)
            elif event == "view_started" and int(primary) == node_id:
                primaries[group] = node_id
        return initial_primaries.items() <= primaries.items()

    with ExitStack() as cleanup, ThreadPoolExecutor(len(node_ids)) as executor:
        logs = {node_id: cleanup.enter_context(open(cluster.directory / f"node-{node_id}/node.log",
                                                    "rb"))
                for node_id in cluster.node_ids}
        for log in logs.values():
            log.seek(0, os.SEEK_END)
        list(executor.map(lambda node_id: cluster.run_dev(
            cluster.get_node_cpus(node_id), "roll", "--binary", binary, node_id), node_ids))
        poll_until(have_primaries_returned, f"the primaries of nodes {node_ids} to return")


def roll_cluster(experiment: Experiment, cluster: VrlogCluster, binary: Path,
                 prefix: str = "") -> None:
    report = disrupt_each_node(experiment, cluster, "upgrade", partial(upgrade_nodes, binary),
                               SHORT_RECOVERY_S)
    record_impact(experiment, report, ROLL_LIMITS, prefix)


def measure_roll(experiment: Experiment) -> None:
    """An upgrade of each node to a copy of its binary with another build ID."""
    binary = copy_binary(experiment)
    with experiment.start_vrlog_cluster() as cluster:
        roll_cluster(experiment, cluster, binary)


def measure_concurrent_roll(experiment: Experiment) -> None:
    """The same upgrade, requested on all nodes at once and ordered by restart permits."""
    binary = copy_binary(experiment)
    with experiment.start_vrlog_cluster() as cluster:
        report = run_events(experiment, cluster, {
            "upgrade all nodes": partial(upgrade_nodes, binary, cluster, *NODE_IDS)
        }, SHORT_RECOVERY_S)
    record_impact(experiment, report, ROLL_LIMITS)
    event, = report["events"]
    experiment.record_value("duration, s", event["end_s"] - event["start_s"])


def measure_restarts(experiment: Experiment, stop_command: str, max_stall_ms: float) -> None:
    def restart_node(cluster: VrlogCluster, node_id: int) -> None:
        cluster.run_dev(cluster.generator_cpus, stop_command, node_id)
        time.sleep(OUTAGE_S)
        cluster.run_dev(cluster.get_node_cpus(node_id), "start", node_id)

    measure_disruptions(experiment, restart_node, {"longest stall, ms": max_stall_ms})


def measure_sigterm(experiment: Experiment) -> None:
    """SIGTERM to each node, and a later start."""
    measure_restarts(experiment, "stop", 150)


def measure_sigkill(experiment: Experiment) -> None:
    """SIGKILL to each node, and a later start."""
    measure_restarts(experiment, "kill", 500)


def measure_pause(experiment: Experiment) -> None:
    """SIGSTOP to each node, and a later SIGCONT."""
    def pause_node(cluster: VrlogCluster, node_id: int) -> None:
        pid = cluster.list_pids()[node_id - 1]
        try:
            os.kill(pid, signal.SIGSTOP)
            time.sleep(OUTAGE_S)
        finally:
            os.kill(pid, signal.SIGCONT)

    measure_disruptions(experiment, pause_node, {})


def measure_rebalance(experiment: Experiment) -> None:
    """A rebalance from 3 to 6 nodes, and then a change from 3 to 5 replicas."""
    def add_replicas() -> None:
        cluster.run_admin("topic", "alter", TOPIC, "--replicas", 5)
        poll_until(lambda: cluster.count_in_sync_replicas() == {5}, "5 in-sync replicas")

    with experiment.start_vrlog_cluster() as cluster:
        cluster.node_ids = range(1, 7)
        cluster.start_nodes()
        report = run_events(experiment, cluster, {
            "rebalance": partial(cluster.run_admin, "rebalance", "start", "--wait"),
            "3 to 5 replicas": add_replicas}, recovery_s=1)
    record_event_stalls(experiment, report)


def measure_backup_loss(experiment: Experiment) -> None:
    """SIGKILL to one node and a later start, for the partitions that other nodes lead."""
    node_id = NODE_IDS[-1]
    with experiment.start_vrlog_cluster() as cluster:
        indexes = [str(partition["partition"]) for partition in cluster.list_partitions()
                   if partition["leader"] != node_id]
        report = run_events(experiment, cluster, {
            "loss": partial(cluster.run_dev, cluster.generator_cpus, "kill", node_id),
            "return": partial(cluster.rebuild_node, node_id),
        }, recovery_s=2, report_partitions=",".join(indexes))
    for event in report["events"]:
        experiment.record_value(
            f"{event['label']}: p99 / steady p99",
            event["append_latency"]["p99_ms"] / report["steady"]["append_latency"]["p99_ms"],
            ("<=", 2))


def measure_rack_loss(experiment: Experiment) -> None:
    """SIGKILL to the 3 nodes of one rack, of 9 nodes with one CPU each, at peak load."""
    with experiment.start_vrlog_cluster(18, cpus_per_node=1, node_count=9) as cluster:
        kill_rack = partial(cluster.run_dev, cluster.generator_cpus, "kill", *cluster.node_ids[::3])
        report = run_events(experiment, cluster, {"rack loss": kill_rack},
                            rate=9 * PEAK_RATE_PER_NODE, producers=6, threads=6)
    experiment.record_value("longest stall, ms", report["total"]["longest_stall_ms"], ("<=", 1500))
