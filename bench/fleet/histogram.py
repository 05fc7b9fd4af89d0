"""Latency histograms that merge by addition."""

import math
from collections import Counter
from collections.abc import Iterable

# Pairs of a bucket's highest latency in milliseconds and its count, in increasing order.
Histogram = list[tuple[float, int]]
QUANTILES = {"p50_ms": 0.5, "p99_ms": 0.99, "p999_ms": 0.999, "max_ms": 1}


def merge_histograms(histograms: Iterable[Histogram]) -> Histogram:
    counts: Counter[float] = Counter()
    for histogram in histograms:
        for latency_ms, count in histogram:
            counts[latency_ms] += count
    return sorted(counts.items())


def widen_buckets(histogram: Histogram, ratio: float) -> Histogram:
    """Rounds each latency up to a power of ratio."""
    return merge_histograms(
        [(round(ratio ** math.ceil(math.log(max(latency_ms, 0.001), ratio)), 3), count)]
        for latency_ms, count in histogram)


def compute_quantiles(histogram: Histogram, failed_count: int = 0) -> dict[str, float | None]:
    """A failure counts as infinite. A quantile is None if it is infinite or has no sample."""
    total_count = failed_count + sum(count for _, count in histogram)
    quantiles: dict[str, float | None] = dict.fromkeys(QUANTILES)
    cumulative_count = 0
    for latency_ms, count in histogram:
        cumulative_count += count
        for name, quantile in QUANTILES.items():
            if quantiles[name] is None and cumulative_count >= quantile * total_count:
                quantiles[name] = latency_ms
    return quantiles
