"""The clients of a recreated topic follow `topic undelete` of the original."""

import pytest

from harness.commands import wait_until
from harness.faults.node_client import make_batch
from harness.scenarios.appends import append_values
from harness.scenarios.formats import revert_to_format
from harness.scenarios.leader_epochs import FENCED_LEADER_EPOCH, fetch_partition
from harness.scenarios.recreated_topics import fetch_epoch_end, fetch_first_epoch

pytestmark = pytest.mark.bug(154)

OUT_OF_ORDER_SEQUENCE_NUMBER = 45


def recreate_topic(cluster):
    """Returns the name under which the original can be restored."""
    cluster.run_admin("topic", "delete", "events")
    [topic] = cluster.query_admin("topic", "list", "--deleted")["topics"]
    cluster.create_topic("events", 1, 1)
    return topic["deleted_name"]


def restore_topic(cluster, deleted_name):
    cluster.run_admin("topic", "delete", "events")
    cluster.run_admin("topic", "undelete", deleted_name)


def test_consumer_of_recreated_topic_starts_over(start_fault_cluster, connect_client):
    cluster = start_fault_cluster(1, 1, 1)
    client = connect_client(cluster, 1)
    append_values(cluster, 1, [b"original"] * 10)
    original_epoch = fetch_first_epoch(client)
    deleted_name = recreate_topic(cluster)
    append_values(cluster, 1, [b"recreated"] * 20)
    recreated_epoch = fetch_first_epoch(client)
    restore_topic(cluster, deleted_name)
    assert fetch_epoch_end(client, recreated_epoch) == 0
    restored_offset = append_values(cluster, 1, [b"restored"])

    restored_epoch = fetch_first_epoch(client)
    assert restored_epoch > recreated_epoch > original_epoch
    assert fetch_epoch_end(client, restored_epoch) == restored_offset + 1
    # A running consumer of the original starts over, and so skips nothing.
    assert fetch_epoch_end(client, original_epoch) == 0
    assert fetch_epoch_end(client, recreated_epoch) == 0
    for offset in (5, 20):
        assert fetch_partition(client, offset, recreated_epoch) == (FENCED_LEADER_EPOCH, b"")


@pytest.mark.parametrize("is_purged", [False, True])
def test_undelete_below_format_4_is_refused_until_finalize(
        start_fault_cluster, connect_client, is_purged):
    cluster = start_fault_cluster(1, 1, 1)
    revert_to_format(cluster, 3)
    client = connect_client(cluster, 1)
    append_values(cluster, 1, [b"original"] * 10)
    deleted_name = recreate_topic(cluster)
    append_values(cluster, 1, [b"recreated"] * 5)
    recreated_epoch = fetch_first_epoch(client)
    recreated_id = cluster.query_admin("topic", "delete", "events")["topic_id"]
    if is_purged:
        cluster.run_admin("topic", "delete", f"@deleted:events:{recreated_id}", "--purge")

    refusal = cluster.run_admin("topic", "undelete", deleted_name, expected_status=1)
    assert "vrlog upgrade finalize" in refusal.stderr
    cluster.run_admin("upgrade", "finalize")
    cluster.run_admin("topic", "undelete", deleted_name)
    assert fetch_epoch_end(client, recreated_epoch) == 0

    # No other topic has the name during this deletion, so consumers keep their positions.
    restored_epoch = fetch_first_epoch(client)
    restore_topic(cluster, deleted_name)
    assert fetch_epoch_end(client, restored_epoch) == 10


def test_producer_continues_its_sequence(start_fault_cluster, connect_client):
    def append_sequence(sequence):
        def try_append():
            error, offset = client.append_batch(make_batch([b"value"], producer_id, sequence))
            assert error != OUT_OF_ORDER_SEQUENCE_NUMBER
            return error == 0 and [offset]

        return wait_until(try_append, f"the append of {sequence=}", timeout=90)[0]

    cluster = start_fault_cluster(1, 1, 1)
    client = connect_client(cluster, 1)
    producer_id = client.allocate_producer_id()
    assert append_sequence(0) == 0
    deleted_name = recreate_topic(cluster)
    assert append_sequence(1) == 0
    restore_topic(cluster, deleted_name)
    assert [append_sequence(sequence) for sequence in (2, 3, 2)] == [1, 2, 1]
