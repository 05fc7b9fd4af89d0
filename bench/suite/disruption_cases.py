"""What librdkafka with its default back-off experiences while each node in turn is disrupted."""

import json
import os
import signal
import time
from collections.abc import Callable

from harness.commands import copy_as_new_build
from suite.cluster import NODE_IDS, VrlogCluster
from suite.experiment import Experiment

# Three times the 2,500 appends/s that a node of the reference fleet leads.
RATE = 3 * 2500 * len(NODE_IDS)
# An event lasts this much longer than its command, so that it includes the return of primaries.
RECOVERY_S = 5
OUTAGE_S = 3


def measure_disruptions(experiment: Experiment, disrupt_node: Callable[[VrlogCluster, int], None],
                        limits: dict[str, float]) -> None:
    """Every partition has a replica on every node, so each event affects all partitions."""
    events_path = experiment.output_directory / f"{experiment.case_name}.jsonl"
    with experiment.start_cluster() as cluster, events_path.open("w", buffering=1) as events:
        def disrupt_nodes() -> None:
            assert isinstance(cluster, VrlogCluster)
            for node_id in NODE_IDS:
                time.sleep(experiment.duration_s / len(NODE_IDS))
                start_ms = time.time_ns() // 10**6
                disrupt_node(cluster, node_id)
                time.sleep(RECOVERY_S)
                print(json.dumps({"label": f"{experiment.case_name} node {node_id}",
                                  "start_ms": start_ms, "end_ms": time.time_ns() // 10**6}),
                      file=events)

        report = experiment.run_load(
            cluster, disrupt_nodes, driver="rdkafka", rate=RATE, producers=3, threads=3,
            consumer_threads=1, events=events_path, plot=events_path.with_suffix(".svg")).report
    affected = report["affected"]
    latency = affected["append_latency"]
    values = {
        "errors and retries": affected["error_count"] + affected["retry_count"],
        "p99 / steady p99": latency["p99_ms"] / report["steady"]["append_latency"]["p99_ms"],
        "p99.9, ms": latency["p999_ms"],
        "longest stall, ms": affected["longest_stall_ms"],
        "longest consumer stall, ms": affected["longest_consumer_stall_ms"],
        "longest steady stall, ms": report["steady"]["longest_stall_ms"],
    }
    for name, value in values.items():
        experiment.record_value(name, value, ("<=", limits[name]) if name in limits else None)


def measure_roll(experiment: Experiment) -> None:
    """An upgrade of each node to a copy of its binary with another build ID."""
    def upgrade_node(cluster: VrlogCluster, node_id: int) -> None:
        cluster.run_dev(cluster.get_node_cpus(node_id), "roll", "--binary", binary, node_id)

    binary = copy_as_new_build(experiment.system.binary, experiment.data_directory / "vrlog-copy")
    os.sync()
    measure_disruptions(experiment, upgrade_node, {
        "errors and retries": 0, "p99 / steady p99": 2, "p99.9, ms": 10, "longest stall, ms": 25,
        "longest consumer stall, ms": 25})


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
