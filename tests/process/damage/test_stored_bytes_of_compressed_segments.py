"""stored_bytes, on which placement relies, is the space that a partition takes on a disk."""

import pytest

from harness.commands import wait_until
from harness.faults.damage import SEGMENTS
from harness.scenarios.appends import append_values
from harness.scenarios.checkpoints import wait_for_checkpoint

pytestmark = pytest.mark.bug(222)


def test_stored_bytes_counts_compressed_size(start_fault_cluster):
    def get_matching_size():
        size = sum(path.stat().st_size for path in cluster.get_data_directory(1).glob(SEGMENTS))
        return cluster.list_partitions("events")[0]["stored_bytes"] == size and size

    cluster = start_fault_cluster(1, 1, 1, config={"segment.bytes": "256MiB"})
    append_values(cluster, 1, [bytes(200)] * 1000)
    wait_for_checkpoint(cluster, 1)
    file_size = wait_until(get_matching_size, "stored_bytes that equals the size of the files")

    cluster.run_dev("stop", 1)
    cluster.start_node(1)
    append_values(cluster, 1, [b"later"])
    wait_until(lambda: 0 < cluster.list_partitions("events")[0]["stored_bytes"] - file_size < 1000,
               "a size that includes the file of the earlier boot")
