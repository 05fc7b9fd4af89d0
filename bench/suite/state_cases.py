"""What librdkafka experiences on one topic while the nodes hold many producers or groups."""

import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import replace
from pathlib import Path

from harness.releases.release_binaries import PREVIOUS_VERSION, get_binary
from suite.cluster import VrlogCluster
from suite.disruption_cases import PEAK_RATE_PER_NODE, copy_binary, roll_cluster
from suite.experiment import Experiment
from suite.processes import BenchmarkError
from suite.state_traffic import GroupTraffic, ProducerTraffic

PRODUCER_COUNT = 40_000
# A partition remembers this many batches of each producer.
WINDOW_SIZE = 5
# Groups hash unevenly to the four coordinator partitions, each of which admits 20,000.
GROUP_COUNT = 79_000


def read_process_counter(cluster: VrlogCluster, file_name: str, key: str) -> int:
    """Returns the sum over the nodes of a value in /proc/PID/file_name."""
    texts = (Path(f"/proc/{pid}/{file_name}").read_text() for pid in cluster.list_pids())
    return sum(int(text.partition(f"\n{key}:")[2].split()[0]) for text in texts)


@contextmanager
def start_cluster(experiment: Experiment, is_mixed: bool) -> Iterator[tuple[VrlogCluster, Path]]:
    """Also yields the binary to roll to. Each replica checkpoints and digests twice in a run."""
    binary = copy_binary(experiment)
    if is_mixed:
        if not (old_binary := get_binary(PREVIOUS_VERSION)).exists():
            raise BenchmarkError(f"{old_binary} is missing; run `make releases`")
        experiment = replace(experiment, system=replace(experiment.system, binary=old_binary))
    interval = f"{experiment.duration_s * 500}ms"
    with experiment.start_vrlog_cluster(checkpoint_interval=interval,
                                        digest_interval=interval) as cluster:
        yield cluster, binary


def record_rolls(experiment: Experiment, cluster: VrlogCluster, binary: Path,
                 is_mixed: bool) -> None:
    roll_cluster(experiment, cluster, binary, f"from {PREVIOUS_VERSION}: " if is_mixed else "")
    if is_mixed:
        roll_cluster(experiment, cluster, experiment.system.binary, "not finalized: ")


def measure_producers(experiment: Experiment, partition_count: int = 24,
                      is_mixed: bool = False) -> None:
    """A roll with 40,000 producers on each of 24 further partitions, and their memory."""
    with start_cluster(experiment, is_mixed) as (cluster, binary):
        traffic = ProducerTraffic(cluster, PRODUCER_COUNT, partition_count)
        initial_kib = read_process_counter(cluster, "status", "RssAnon")
        traffic.run_rounds(WINDOW_SIZE)
        with traffic.run_in_background(PEAK_RATE_PER_NODE / partition_count):
            record_rolls(experiment, cluster, binary, is_mixed)
            added_kib = read_process_counter(cluster, "status", "RssAnon") - initial_kib
        row_count = len(cluster.node_ids) * partition_count * PRODUCER_COUNT
        experiment.record_value("memory for each producer and partition, B",
                                added_kib * 1024 / row_count, ("<=", 150))


def measure_dense_producers(experiment: Experiment) -> None:
    """The same with 96 partitions."""
    measure_producers(experiment, 96)


def measure_mixed_producers(experiment: Experiment) -> None:
    """The case producers in a roll from 1.2.4, and in a second roll at its format."""
    measure_producers(experiment, is_mixed=True)


def measure_groups(experiment: Experiment, is_mixed: bool = False) -> None:
    """A roll with 79,000 consumer groups, of which 500 a second commit offsets."""
    with start_cluster(experiment, is_mixed) as (cluster, binary):
        traffic = GroupTraffic(cluster, GROUP_COUNT)
        traffic.run_rounds(1)
        with traffic.run_in_background(500):
            record_rolls(experiment, cluster, binary, is_mixed)


def measure_mixed_groups(experiment: Experiment) -> None:
    """The case groups in a roll from 1.2.4, and in a second roll at its format."""
    measure_groups(experiment, is_mixed=True)


def measure_written_bytes(experiment: Experiment, producer_count: int) -> float:
    """Returns what all nodes write for each record, with default intervals."""
    partition_count = 96
    with experiment.start_vrlog_cluster(0) as cluster:
        traffic = ProducerTraffic(cluster, producer_count, partition_count)
        traffic.run_rounds(WINDOW_SIZE)
        traffic.value_size = 100
        initial_count = traffic.request_count
        initial_size = read_process_counter(cluster, "io", "write_bytes")
        rate = len(cluster.node_ids) * PEAK_RATE_PER_NODE
        with traffic.run_in_background(rate / partition_count):
            time.sleep(max(experiment.duration_s, 60))
        size = read_process_counter(cluster, "io", "write_bytes") - initial_size
    return size / ((traffic.request_count - initial_count) * partition_count)


def measure_state_writes(experiment: Experiment) -> None:
    """Disk writes for the same records on 96 partitions, from 40,000 producers and from 4."""
    few, many = (measure_written_bytes(experiment, count) for count in (4, PRODUCER_COUNT))
    experiment.record_value("4 producers: written for each record, B", few)
    experiment.record_value("40,000 producers: written for each record, B", many)
    experiment.record_value("40,000 producers / 4 producers", many / few, ("<=", 2))
