"""The nodes' own measurements of a period, to compare with those of a client."""

import math
import re
import time
from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass

from fleet.histogram import Histogram, compute_quantiles
from harness.admin_http import read_metrics
from suite.cluster import VrlogCluster
from suite.experiment import Experiment

RATE_METRICS = {"checkpoints/s": "checkpoints", "checkpoint log syncs/s": "checkpoint_log_syncs",
                "segment writes/s": "segment_writes", "segment syncs/s": "segment_syncs"}
BUCKET_NAME = re.compile(r'vrlog_(\w+)_seconds_bucket\{le="(.+)"\}')


@dataclass(frozen=True)
class MetricsDelta:
    # The growth of each sample, summed over the nodes.
    samples: Counter[str]
    duration_s: float
    node_count: int

    def get_count_per_node(self, name: str) -> float:
        return self.samples[f"vrlog_{name}_total"] / self.node_count

    def get_histogram(self, name: str) -> Histogram:
        """Returns nothing if the build lacks the metric."""
        buckets = sorted((1000 * float(match[2]), count) for sample, count in self.samples.items()
                         if (match := BUCKET_NAME.fullmatch(sample)) and match[1] == name)
        previous_counts = [0, *(count for _, count in buckets)]
        return [(bound_ms, count - previous)
                for (bound_ms, count), previous in zip(buckets, previous_counts)
                if count > previous]

    def record_rates(self, experiment: Experiment, prefix: str,
                     labels: Iterable[str] = tuple(RATE_METRICS)) -> None:
        """Omits the metrics that the build lacks."""
        for label in labels:
            if f"vrlog_{RATE_METRICS[label]}_total" in self.samples:
                count = self.get_count_per_node(RATE_METRICS[label])
                experiment.record_value(prefix + label, count / self.duration_s)

    def record_histograms(self, experiment: Experiment, prefix: str) -> None:
        """Each value is the upper bound of a bucket, which is up to twice the true one."""
        appends = compute_quantiles(self.get_histogram("append_latency"))
        iterations = compute_quantiles(self.get_histogram("event_loop_iteration"))
        for label, value in (("server p99.9", appends["p999_ms"]),
                             ("longest server append", appends["max_ms"]),
                             ("longest iteration", iterations["max_ms"])):
            if value is not None and math.isfinite(value):
                experiment.record_value(f"{prefix}{label}, ms", value)


class MetricsMeter:
    """Starts a period. Of a node that restarts in it, only the last process counts."""

    def __init__(self, cluster: VrlogCluster) -> None:
        self.cluster = cluster
        self.initial_samples = self.read_samples()
        self.start_time = time.monotonic()

    def read_samples(self) -> dict[int, dict[str, float]]:
        """Returns the samples of each node by its process ID."""
        addresses = self.cluster.get_addresses(2).split(",")
        return dict(zip(self.cluster.list_pids(), map(read_metrics, addresses), strict=True))

    def measure_delta(self) -> MetricsDelta:
        duration_s = time.monotonic() - self.start_time
        totals: Counter[str] = Counter()
        for pid, samples in self.read_samples().items():
            initial = self.initial_samples.get(pid, {})
            for name, value in samples.items():
                totals[name] += int(value - initial.get(name, 0))
        return MetricsDelta(totals, duration_s, len(self.cluster.node_ids))
