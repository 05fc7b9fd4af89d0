"""A Fetch gets no batch of an epoch above its own, on which librdkafka can skip records."""


import pytest

from harness.faults.node_client import decode_values
from harness.scenarios.appends import append_values
from harness.scenarios.leader_epochs import FENCED_LEADER_EPOCH, fetch_partition

pytestmark = pytest.mark.bug(147)


def test_fetch_gets_no_batch_of_a_later_epoch(start_fault_cluster, connect_client):
    cluster = start_fault_cluster(partition_count=1)
    first_offset = append_values(cluster, 1, [b"first"])
    primary_id = cluster.get_primary("events")
    client = connect_client(cluster, primary_id % 3 + 1)
    # These bytes of a batch are its partition leader epoch.
    first_epoch = int.from_bytes(fetch_partition(client, first_offset, -1)[1][12:16], "big")
    cluster.run_admin("node", "drain", primary_id)
    second_offset = append_values(cluster, primary_id % 3 + 1, [b"second"])

    assert fetch_partition(client, first_offset, first_epoch) == (FENCED_LEADER_EPOCH, b"")
    assert fetch_partition(client, second_offset, first_epoch) == (FENCED_LEADER_EPOCH, b"")
    assert decode_values(fetch_partition(client, second_offset, -1)[1]) == [b"second"]
