import contextlib

import pytest

from harness.load import Load
from release_cluster import PARTITION_COUNT, TOPIC, ReleaseCluster


@pytest.fixture
def start_release(start_cluster):
    """Starts a cluster on binary, at its highest format version, and puts it under load."""
    def start(binary, node_count=3, load_flags=None, **settings):
        cluster = start_cluster(node_count, "--binary", binary, wal_size="2MiB", **settings)
        cluster.create_topic(TOPIC, PARTITION_COUNT, config={"segment.bytes": "1MiB"})
        load = Load(cluster, TOPIC, **{"rate": 500, "threads": 1, **(load_flags or {})})
        return ReleaseCluster(cluster, cleanup.enter_context(load))

    with contextlib.ExitStack() as cleanup:
        yield start
