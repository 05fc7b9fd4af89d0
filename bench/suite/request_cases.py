"""The rate of single-record requests against the socket roofline, and the use of cores."""

import os
import time
from contextlib import AbstractContextManager
from dataclasses import dataclass

from suite.cluster import NODE_IDS, Cluster
from suite.experiment import FLEET_LOAD, MANY_CONNECTIONS, PARTITION_COUNT, Experiment, Measurement
from suite.results import Target

MAX_P99_MS = 10
ROOFLINE_TARGET: Target = (">=", 45)


@dataclass(frozen=True)
class RateSweep:
    experiment: Experiment
    partition_count: int = PARTITION_COUNT
    cpus_per_node: int = 2
    connection_count: int = 1008

    @property
    def leader_count(self) -> int:
        return min(self.partition_count, len(NODE_IDS))

    def start_cluster(self) -> AbstractContextManager[Cluster]:
        return self.experiment.start_cluster(self.partition_count, self.cpus_per_node)

    def run_load(self, cluster: Cluster, **flags: int) -> Measurement:
        """Like a stock client, each producer sends skewed keys and connects to every leader."""
        return self.experiment.run_load(
            cluster, producers=self.connection_count // self.leader_count, keys=100_000, **flags)

    def run_open_loop(self, rate: float) -> tuple[float, float]:
        """Returns the achieved rate and its p99. A new cluster bounds the disk usage."""
        with self.start_cluster() as cluster:
            load = self.run_load(cluster, rate=int(rate))
        print(f"    {load.rate:,.0f} appends/s: p99 {load.get_latency_ms()} ms, lateness p99 "
              f"{load.get_latency_ms(99, 'lateness')} ms, {load.busy_core_count:.1f} busy cores")
        return load.rate, load.get_latency_ms()

    def sweep_rates(self, rate_target: Target | None = None) -> None:
        """Finds the capacity in a closed loop, and then bisects the rates below it in an open loop.
        Without rate_target, the target is a share of the roofline of the leaders' cores."""
        experiment = self.experiment
        with self.start_cluster() as cluster:
            record_closed_loop(experiment, self.run_load(cluster, in_flight=1), 1)
            capacity = self.run_load(cluster, in_flight=5)
        record_closed_loop(experiment, capacity, 5)
        points = [self.run_open_loop(capacity.rate / 20)]
        low_rate, high_rate = 0.0, capacity.rate
        for _ in range(5):
            rate = (low_rate + high_rate) / 2
            points.append(self.run_open_loop(rate))
            if points[-1][1] <= MAX_P99_MS:
                low_rate = rate
            else:
                high_rate = rate
        curves = experiment.results.curves.setdefault(experiment.case_name, {})
        curves.setdefault(experiment.system.name, []).append(sorted(points))
        best_rate = max((rate for rate, p99_ms in points if p99_ms <= MAX_P99_MS), default=0)
        roofline = self.leader_count * self.cpus_per_node * 1e6 / experiment.roofline.socket_cpu_us
        name = f"open loop, p99 <= {MAX_P99_MS} ms"
        experiment.record_value(f"{name}: appends/s", best_rate, rate_target)
        experiment.record_value(f"{name}: % of the socket roofline", 100 * best_rate / roofline,
                                None if rate_target else ROOFLINE_TARGET)


def record_closed_loop(experiment: Experiment, load: Measurement, in_flight: int) -> None:
    name = f"closed loop, {in_flight} in flight"
    experiment.record_value(f"{name}: appends/s", load.rate)
    experiment.record_value(f"{name}: p99, ms", load.get_latency_ms())
    experiment.record_value(f"{name}: busy cores", load.busy_core_count)


def measure_single_records(experiment: Experiment) -> None:
    """One record a request over 1,008 connections to 24 partitions."""
    RateSweep(experiment).sweep_rates()


def measure_four_cores(experiment: Experiment) -> None:
    """One record a request over 4,032 connections to nodes with four cores."""
    RateSweep(experiment, cpus_per_node=4, connection_count=4032).sweep_rates((">=", 1_000_000))


def measure_one_partition(experiment: Experiment) -> None:
    """One record a request over 1,008 connections to one partition."""
    RateSweep(experiment, partition_count=1).sweep_rates()


def measure_capacity(experiment: Experiment) -> None:
    """A closed loop of single records with 5 requests in flight on 1,008 connections."""
    with experiment.start_cluster() as cluster:
        load = experiment.run_load(cluster, in_flight=5, **MANY_CONNECTIONS)
    record_closed_loop(experiment, load, 5)


def measure_all_cores(experiment: Experiment) -> None:
    """Latency, CPU and memory at 7,500 appends/s and when idle, if each node may use every CPU."""
    with experiment.start_cluster(cpus_per_node=len(os.sched_getaffinity(0))) as cluster:
        load = experiment.run_load(cluster, producers=200, keys=100_000, **FLEET_LOAD)
        experiment.record_value("peak resident MiB", cluster.read_peak_resident_mib())
        time.sleep(experiment.warmup_s)
        initial_seconds = cluster.read_cpu_seconds()
        time.sleep(experiment.duration_s)
        idle_seconds = (cluster.read_cpu_seconds() - initial_seconds) / len(NODE_IDS)
    experiment.record_value("p50, ms", load.get_latency_ms(50))
    experiment.record_value("p99, ms", load.get_latency_ms())
    experiment.record_value("CPU per append, us", load.busy_core_count / load.rate * 1e6)
    experiment.record_value("idle, % of a core", 100 * idle_seconds / experiment.duration_s)
