import contextlib
import itertools

import pytest

from faults.cluster import run_cluster


@pytest.fixture
def start_fault_cluster(tmp_path):
    """Takes the options of run_cluster, and creates the topic "events"."""
    indexes = itertools.count(1)

    def start(node_count=3, partition_count=6, replica_count=3, config=None, **options):
        cluster = cleanup.enter_context(
            run_cluster(tmp_path / f"cluster-{next(indexes)}", node_count, **options))
        cluster.create_topic("events", partition_count, replica_count,
                             {"segment.bytes": "1MiB", **(config or {})})
        cluster.wait_until_recovered()
        return cluster

    with contextlib.ExitStack() as cleanup:
        yield start
