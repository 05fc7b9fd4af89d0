"""A Fetch with a stale epoch does not advance a position that librdkafka is validating."""

import pytest

from harness.faults.node_client import decode_values
from harness.scenarios.appends import append_values
from harness.scenarios.leader_epochs import FENCED_LEADER_EPOCH, fetch_partition

pytestmark = pytest.mark.bug(160)


def test_stale_fetch_gets_no_batch_of_its_own_epoch(start_fault_cluster, connect_client):
    def append_in_new_epoch(value):
        """Returns the offset and the leader epoch of value."""
        cluster.run_dev("stop", 1)
        cluster.run_dev("start", 1)
        offset = append_values(cluster, 1, [value])
        batches = fetch_partition(connect_client(cluster, 1), offset, -1)[1]
        # These bytes of a batch are its partition leader epoch.
        return offset, int.from_bytes(batches[12:16], "big")

    cluster = start_fault_cluster(1, 1, 1)
    append_values(cluster, 1, [b"first"])
    # A consumer at second_offset has the epoch of the first record in its position.
    second_offset, second_epoch = append_in_new_epoch(b"second")
    third_offset, third_epoch = append_in_new_epoch(b"third")
    client = connect_client(cluster, 1)

    assert fetch_partition(client, second_offset, second_epoch) == (FENCED_LEADER_EPOCH, b"")
    assert fetch_partition(client, third_offset + 1, second_epoch) == (0, b"")
    error, batches = fetch_partition(client, second_offset, third_epoch)
    assert (error, decode_values(batches)[0]) == (0, b"second")
