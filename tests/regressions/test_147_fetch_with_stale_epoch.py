"""A Fetch gets no batch of an epoch above its own, on which librdkafka can skip records."""

from kafka.protocol.fetch import FetchRequest

from faults.node_client import decode_values
from harness.commands import wait_until
from regressions.appends import append_values

NOT_LEADER_OR_FOLLOWER = 6
FENCED_LEADER_EPOCH = 74


def fetch_partition(client, offset, leader_epoch):
    """Returns the error code and the batches."""
    def try_fetch():
        fields = client.call_api(request).topics[0][1][0]
        return fields[1] != NOT_LEADER_OR_FOLLOWER and (fields[1], fields[-1])

    request = FetchRequest[9](-1, 100, 1, 1 << 20, 0, 0, -1,
                              [("events", [(0, leader_epoch, offset, -1, 1 << 20)])], [])
    return wait_until(try_fetch, "a response of the primary")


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
