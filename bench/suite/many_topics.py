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


def merge_summaries(summaries: list[Any]) -> Any:
    """Append latencies are those of all records. Delivery latencies are the worst topic's."""
    histogram = merge_histograms(summary["append_histogram"] for summary in summaries)
    return {
        "append_latency": compute_quantiles(histogram),
        "delivery_latency": {key: max(summary["delivery_latency"][key] for summary in summaries)
                             for key in summaries[0]["delivery_latency"]},
        **{key: sum(summary[key] for summary in summaries)
           for key in ("appends_per_second", "error_count", "retry_count")},
        **{key: max(summary[key] for summary in summaries)
           for key in ("longest_stall_ms", "longest_consumer_stall_ms")}}


def merge_reports(reports: list[Any]) -> Any:
    """The events and the timeline are those of the first report."""
    return {**reports[0], **{
        window: merge_summaries([report[window] for report in reports])
        for window in ("total", "steady", "affected") if reports[0][window]["acknowledged_count"]}}


@dataclass(frozen=True)
class ManyTopicsExperiment(Experiment):
    topics: list[str]

    def run_load(self, cluster: Cluster, action: Callable[[], object] | None = None, /,
                 **flags: object) -> Measurement:
        """Divides the rate of FLEET_LOAD among the topics, and runs action once all have load."""
        barrier = threading.Barrier(len(self.topics), cast(Callable[[], None], action))
        rate = FLEET_LOAD["rate"] // len(self.topics)
        count = math.ceil(rate / MAX_RATE_PER_PRODUCER)
        flags = {**flags, **TOPIC_LOAD, "rate": rate, "producers": count, "threads": count}

        def run_generator(topic: str) -> Measurement | None:
            # Only the generator needs statistics. With equal intervals, all would parse at once.
            interval = f"statistics.interval.ms={3000 + 61 * self.topics.index(topic)}"
            try:
                return Experiment.run_load(replace(self, case_name=f"{self.case_name}-{topic}"),
                                           cluster, barrier.wait, topic=topic, property=interval,
                                           **flags)
            except threading.BrokenBarrierError:
                # Another thread raises the cause.
                return None
            except BaseException:
                barrier.abort()
                raise

        with ThreadPoolExecutor(len(self.topics)) as executor:
            loads = list(filter(None, executor.map(run_generator, self.topics)))
        return Measurement(merge_reports([load.report for load in loads]), loads[0].busy_core_count)


@contextmanager
def start_cluster_with_topics(experiment: Experiment, partition_count: int,
                              topic_partition_count: int = TOPIC_PARTITION_COUNT, **settings: object
                              ) -> Iterator[tuple[Experiment, VrlogCluster]]:
    """Yields an experiment whose run_load covers all topics, and a cluster of one-shard nodes."""
    topics = [f"topic-{index}" for index in range(partition_count // topic_partition_count)]
    with experiment.start_vrlog_cluster(0, shard_count=1, **settings) as cluster:
        for topic in topics:
            cluster.create_topic(topic, topic_partition_count)
        yield ManyTopicsExperiment(**vars(experiment), topics=topics), cluster
