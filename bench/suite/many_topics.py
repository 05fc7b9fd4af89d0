"""Thousands of partitions in topics that each have a generator of their own.

librdkafka visits every partition of its topics for each request. With thousands of partitions in
one topic, a run measures mostly that.
"""

import math
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass, replace
from typing import Any, cast

from fleet.histogram import compute_quantiles, merge_histograms
from suite.cluster import Cluster, VrlogCluster
from suite.experiment import FLEET_LOAD, Experiment, Measurement

TOPIC_PARTITION_COUNT = 200
TOPIC_LOAD = {"driver": "rdkafka", "consumer_threads": 1, "histograms": "true"}
# A librdkafka producer has five requests of one partition each in flight on a connection.
MAX_RATE_PER_PRODUCER = 2500
# The warm-up lasts this many times --warmup. The write buffer fills within the default's minute.
WARMUP_FACTOR = 30
# The busiest of thousands of partitions then has a third of the records.
ZIPF_EXPONENT = 1.4


def merge_summaries(summaries: list[Any]) -> Any:
    """Append latencies are those of all records. Delivery latencies are the worst topic's."""
    histogram = merge_histograms(summary["append_histogram"] for summary in summaries)
    return {
        "append_latency": compute_quantiles(histogram),
        # A topic that had no delivery in the period has None for each latency.
        "delivery_latency": {
            key: max(summary["delivery_latency"][key] or 0.0 for summary in summaries)
            for key in summaries[0]["delivery_latency"]},
        **{key: sum(summary[key] for summary in summaries)
           for key in ("appends_per_second", "error_count", "retry_count")},
        **{key: max(summary[key] for summary in summaries)
           for key in ("longest_stall_ms", "longest_consumer_stall_ms")}}


def merge_reports(reports: list[Any]) -> Any:
    """The timeline is that of the first report."""
    events = [{**rows[0], **merge_summaries([row for row in rows if row["acknowledged_count"]])}
              for rows in zip(*(report["events"] for report in reports))]
    return {**reports[0], "events": events, **{
        window: merge_summaries([report[window] for report in reports])
        for window in ("total", "steady", "affected") if reports[0][window]["acknowledged_count"]}}


@dataclass(frozen=True)
class ManyTopicsExperiment(Experiment):
    # The options of vrlog-bench that differ between the topics. They include the rate.
    topics: dict[str, dict[str, Any]]

    def run_load(self, cluster: Cluster, action: Callable[[], object] | None = None, /,
                 **flags: object) -> Measurement:
        """Runs action once all topics have load."""
        barrier = threading.Barrier(len(self.topics), cast(Callable[[], None], action))

        def run_generator(topic: str) -> Measurement | None:
            # Only the generator needs statistics. With equal intervals, all would parse at once.
            interval = f"statistics.interval.ms={3000 + 61 * list(self.topics).index(topic)}"
            count = math.ceil(self.topics[topic]["rate"] / MAX_RATE_PER_PRODUCER)
            topic_flags = {**flags, **TOPIC_LOAD, **self.topics[topic], "producers": count,
                           "threads": count}
            try:
                return Experiment.run_load(replace(self, case_name=f"{self.case_name}-{topic}"),
                                           cluster, barrier.wait, topic=topic, property=interval,
                                           **topic_flags)
            except threading.BrokenBarrierError:
                # Another thread raises the cause.
                return None
            except BaseException:
                barrier.abort()
                raise

        with ThreadPoolExecutor(len(self.topics)) as executor:
            loads = list(filter(None, executor.map(run_generator, self.topics)))
        return Measurement(merge_reports([load.report for load in loads]), loads[0].busy_core_count)


def plan_topic_loads(topic_count: int, topic_partition_count: int,
                     is_uneven: bool) -> list[dict[str, Any]]:
    """Divides the rate of FLEET_LOAD. If is_uneven, the partitions of all topics follow one Zipf
    distribution, which is nearly flat inside each topic but the first."""
    exponent = ZIPF_EXPONENT if is_uneven else 0
    weights = [sum((index * topic_partition_count + rank) ** -exponent
                   for rank in range(1, topic_partition_count + 1)) for index in range(topic_count)]
    loads: list[dict[str, Any]] = [
        {"rate": max(round(FLEET_LOAD["rate"] * weight / sum(weights)), 1)} for weight in weights]
    if is_uneven:
        loads[0].update(keys=topic_partition_count, zipf=exponent)
    return loads


@contextmanager
def start_cluster_with_topics(experiment: Experiment, partition_count: int,
                              topic_partition_count: int = TOPIC_PARTITION_COUNT, *,
                              is_uneven: bool = False, **settings: object
                              ) -> Iterator[tuple[Experiment, VrlogCluster]]:
    """Yields an experiment whose run_load covers all topics, and a cluster of one-shard nodes."""
    loads = plan_topic_loads(partition_count // topic_partition_count, topic_partition_count,
                             is_uneven)
    topics = {f"topic-{index}": load for index, load in enumerate(loads)}
    warm_experiment = replace(experiment, warmup_s=WARMUP_FACTOR * experiment.warmup_s)
    with experiment.start_vrlog_cluster(0, shard_count=1, **settings) as cluster:
        for topic in topics:
            cluster.create_topic(topic, topic_partition_count)
        yield ManyTopicsExperiment(**vars(warm_experiment), topics=topics), cluster
