"""The operations that cases are written in."""

import json
import shutil
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Any

from suite.cluster import NODE_IDS, TOPIC, Cluster, System, VrlogCluster
from suite.processes import BenchmarkError, format_flags, measure_seconds, pin_command
from suite.results import Results, Target
from suite.roofline import Roofline

PARTITION_COUNT = 24
# Three nodes that each lead 2,500 appends/s.
FLEET_LOAD = {"rate": 7500, "threads": 2, "consumer_threads": 1}
SKEWED_KEYS = {"keys": 100_000}
SKEWED_FLEET_LOAD = {**FLEET_LOAD, **SKEWED_KEYS}
MANY_CONNECTIONS = {"producers": 1008, "partitions_per_producer": 1}
LARGE_BATCHES = {"producers": PARTITION_COUNT, "partitions_per_producer": 1, "batch": 500}


@dataclass(frozen=True)
class Measurement:
    # The output of `vrlog-bench run --json`.
    report: Any
    # Of all nodes, after the warm-up.
    busy_core_count: float

    @property
    def rate(self) -> float:
        return float(self.report["total"]["appends_per_second"])

    def get_latency_ms(self, percentile: int = 99, metric: str = "append_latency") -> float:
        return float(self.report["total"][metric][f"p{percentile}_ms"])


@dataclass(frozen=True)
class Experiment:
    """One run of one case on one system."""

    case_name: str
    system: System
    roofline: Roofline
    results: Results
    bench_binary: Path
    data_directory: Path
    output_directory: Path
    base_port: int
    warmup_s: int
    duration_s: int
    # The CPUs of vrlog-bench, if they are only a part of the cluster's generator_cpus.
    bench_cpus: list[int] | None = field(default=None, kw_only=True)

    def record_value(self, name: str, value: float, target: Target | None = None) -> None:
        self.results.add_value(self.case_name, name, self.system.name, value, target)

    @contextmanager
    def start_cluster(self, partition_count: int = PARTITION_COUNT, cpus_per_node: int = 2,
                      node_count: int = len(NODE_IDS), **settings: object) -> Iterator[Cluster]:
        """Starts a new cluster. It has the topic TOPIC unless partition_count is 0."""
        with tempfile.TemporaryDirectory(dir=self.data_directory) as directory:
            system = replace(self.system, settings={
                **{key: str(value) for key, value in settings.items()}, **self.system.settings})
            cluster = system.cluster_class(system, Path(directory), self.base_port, cpus_per_node,
                                           node_count)
            try:
                cluster.start_nodes()
                if partition_count:
                    cluster.create_topic(TOPIC, partition_count)
                yield cluster
            finally:
                for log_path in cluster.directory.glob("node-*/node.log"):
                    system_name = self.system.name.replace(" ", "-").replace("/", "-")
                    name = f"{self.case_name}-{system_name}-{log_path.parent.name}.log"
                    shutil.copy(log_path, self.output_directory / name)
                cluster.stop_nodes()

    @contextmanager
    def start_vrlog_cluster(self, *arguments: int, **settings: Any) -> Iterator[VrlogCluster]:
        """Like start_cluster, for cases that include no peer."""
        with self.start_cluster(*arguments, **settings) as cluster:
            assert isinstance(cluster, VrlogCluster)
            yield cluster

    def make_bench_command(self, cluster: Cluster, subcommand: str, **flags: object) -> list[str]:
        flags = {**cluster.get_client_flags(), **flags}
        suffix = "-rdkafka" if flags["driver"] == "rdkafka" else ""
        return pin_command(
            self.bench_cpus or cluster.generator_cpus, f"{self.bench_binary}{suffix}", subcommand,
            "--json", "--quiet", *format_flags(flags))

    def store_data(self, cluster: Cluster, megabytes_per_second: float, topic: str = TOPIC) -> int:
        """Appends for the duration of a measurement, and returns the size of the values."""
        load = replace(self, warmup_s=0).run_load(
            cluster, topic=topic, rate=int(megabytes_per_second * 1000), record_size=1000,
            uniform_arrivals="true", drain_timeout="10m", **LARGE_BATCHES)
        return int(load.report["check"]["acknowledged_count"]) * 1000

    def store_cold_data(self, cluster: Cluster) -> int:
        """Stores 250 MB for each second of run_load, evicts it and returns its size."""
        size = self.store_data(cluster, 250 * (1 + self.warmup_s / self.duration_s))
        cluster.restart_with_cold_cache()
        return size

    def run_load(self, cluster: Cluster, action: Callable[[], object] | None = None, /,
                 **flags: object) -> Measurement:
        """flags are options of `vrlog-bench run`, with underscores for hyphens. If action is given,
        the measurement lasts while it runs. A run that is not correct raises BenchmarkError."""
        cpu_count = len(cluster.generator_cpus)
        flags = {"warmup": f"{self.warmup_s}s", "duration": "0s", "startup_timeout": "2m",
                 "threads": max(1, cpu_count * 2 // 3), "consumer_threads": 1 + cpu_count // 16,
                 **flags}
        command = self.make_bench_command(cluster, "run", **flags)
        log_path = self.output_directory / f"{self.case_name}-generator.log"
        with (log_path.open("w") as log,
              subprocess.Popen(command, stdout=subprocess.PIPE, stderr=log) as process):
            try:
                while process.poll() is None and "load started" not in log_path.read_text():
                    time.sleep(0.01)
                time.sleep(self.warmup_s)
                initial_cpu_seconds = cluster.read_cpu_seconds()
                # vrlog-bench rounds the duration up to a multiple of 100 ms.
                seconds = measure_seconds(action or (lambda: time.sleep(self.duration_s - 0.07)))
                cpu_seconds = cluster.read_cpu_seconds() - initial_cpu_seconds
                process.terminate()
                output, _ = process.communicate()
            finally:
                process.kill()
        report = json.loads(output or "{}")
        if not report.get("ok"):
            cause = report.get("error", log_path.read_text()[-1000:])
            raise BenchmarkError(f"{' '.join(command)}: {cause} "
                                 f"{report.get('check', {}).get('examples', '')}")
        return Measurement(report, cpu_seconds / seconds)
