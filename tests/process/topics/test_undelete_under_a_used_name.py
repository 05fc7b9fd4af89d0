"""After `topic undelete OTHER --as NAME`, no consumer takes one topic's position for another's."""

import struct

import pytest
from kafka.protocol.types import Int8, Int16, Int32, Int64

from harness.faults.node_client import define_request
from harness.scenarios.appends import append_values
from harness.scenarios.formats import revert_to_format
from harness.scenarios.leader_epochs import FENCED_LEADER_EPOCH, fetch_partition
from harness.scenarios.recreated_topics import fetch_epoch_end, fetch_first_epoch
from harness.scenarios.restored_topics import (CommitRequest, CommittedOffsetRequest,
                                               call_until_accepted, commit_position,
                                               make_topic_array)
from harness.symptoms import check_symptom

pytestmark = pytest.mark.bug(255)

RESTORED_COUNT = 50
REPLACED_COUNT = 20


ListOffsetRequest = define_request(
    2, 4, {"replica_id": Int32, "isolation_level": Int8, "topics": make_topic_array(
        ("index", Int32), ("current_epoch", Int32), ("timestamp", Int64))},
    {"throttle_time_ms": Int32, "topics": make_topic_array(
        ("index", Int32), ("error", Int16), ("timestamp", Int64), ("offset", Int64),
        ("epoch", Int32))})


@pytest.fixture(name="cluster")
def start_with_two_topics(start_fault_cluster):
    cluster = start_fault_cluster(1, 1, 1)
    cluster.create_topic("other", 1, 1)
    for _ in range(2):
        cluster.produce_lines("other", ["restored"] * (RESTORED_COUNT // 2))
    append_values(cluster, 1, [b"replaced"] * REPLACED_COUNT)
    return cluster


def fetch_validated_offset(client):
    """Returns the offset at which a new consumer of the group starts."""
    request = CommittedOffsetRequest("billing", [("events", [0])])
    _, offset, epoch, _, _ = call_until_accepted(client, request, -1)
    assert epoch >= 0
    return min(offset, fetch_epoch_end(client, epoch))


def fetch_batch_epochs(client):
    epochs = []
    batches = fetch_partition(client, 0, -1)[1]
    while batches:
        _, size, epoch = struct.unpack_from(">qii", batches)
        epochs.append(epoch)
        batches = batches[12 + size:]
    return epochs


def delete_topics(cluster, *options):
    cluster.run_admin("topic", "delete", "other")
    cluster.run_admin("topic", "delete", "events", *options)


def replace_topic(cluster, *options):
    delete_topics(cluster, *options)
    cluster.run_admin("topic", "undelete", "other", "--as", "events")


@pytest.mark.parametrize("options", [[], ["--purge"]])
def test_epoch_of_replaced_topic_ends_at_the_start(cluster, connect_client, options):
    client = connect_client(cluster, 1)
    replaced_epoch = fetch_first_epoch(client)
    replace_topic(cluster, *options)

    assert fetch_epoch_end(client, replaced_epoch) == 0
    assert fetch_partition(client, REPLACED_COUNT, replaced_epoch) == (FENCED_LEADER_EPOCH, b"")
    restored_epoch = fetch_first_epoch(client)
    cluster.run_dev("kill", 1)
    cluster.start_node(1)
    assert fetch_epoch_end(connect_client(cluster, 1), restored_epoch) == RESTORED_COUNT


def test_batches_and_offsets_have_the_same_epoch(cluster, connect_client):
    replace_topic(cluster)
    client = connect_client(cluster, 1)
    epochs = fetch_batch_epochs(client)
    assert len(epochs) >= 2
    # The start of the log, and the first record at or after a time.
    for timestamp in (-2, 0):
        request = ListOffsetRequest(-1, 0, [("events", [(0, -1, timestamp)])])
        epochs.append(call_until_accepted(client, request, 1)[-1])
    assert len(set(epochs)) == 1
    assert cluster.consume_lines("events") == ["restored"] * RESTORED_COUNT


def test_only_a_commit_to_the_restored_topic_keeps_its_offset(cluster, connect_client):
    client = connect_client(cluster, 1)
    shared_epoch = fetch_first_epoch(client)
    commit_position(client, "other", 30, shared_epoch)
    replace_topic(cluster)
    assert fetch_validated_offset(client) == 30
    late_commit = CommitRequest("billing", -1, "",
                                [("events", [(0, REPLACED_COUNT, shared_epoch, "")])])
    assert client.call_api(late_commit).topics[0][1][0][-1] == FENCED_LEADER_EPOCH
    assert fetch_validated_offset(client) == 30
    commit_position(client, "events", 40, fetch_first_epoch(client))
    assert fetch_validated_offset(client) == 40


def test_next_topic_of_the_old_name_has_higher_epochs(cluster, connect_client):
    client = connect_client(cluster, 1)
    renamed_epoch = fetch_first_epoch(client)
    cluster.run_admin("topic", "delete", "events")
    cluster.run_admin("topic", "undelete", "events", "--as", "old")
    cluster.create_topic("events", 1, 1)
    append_values(cluster, 1, [b"new"] * 2 * REPLACED_COUNT)
    assert fetch_epoch_end(client, renamed_epoch) == 0


@pytest.mark.parametrize("options", [[], ["--purge"]])
def test_name_that_may_have_been_used_is_refused_below_format_7(cluster, options):
    revert_to_format(cluster, 6)
    delete_topics(cluster, *options)
    command = ("topic", "undelete", "other", "--as", "events")
    assert "vrlog upgrade finalize" in cluster.run_admin(*command, expected_status=1).stderr
    cluster.run_admin(*command, "--force")
    assert cluster.consume_lines("events") == ["restored"] * RESTORED_COUNT


def test_revert_keeps_the_position_in_the_restored_topic(cluster, connect_client):
    replace_topic(cluster)
    client = connect_client(cluster, 1)
    restored_epoch = fetch_first_epoch(client)
    revert_to_format(cluster, 6)
    assert fetch_epoch_end(client, restored_epoch) == RESTORED_COUNT


@pytest.mark.known_bug(261)
def test_revert_lowers_no_epoch_of_a_record(cluster, connect_client):
    replace_topic(cluster)
    client = connect_client(cluster, 1)
    restored_epoch = fetch_first_epoch(client)
    revert_to_format(cluster, 6)
    reverted_epoch = fetch_first_epoch(client)
    with check_symptom():
        assert reverted_epoch >= restored_epoch


@pytest.mark.parametrize("is_reverted", [False, True])
def test_second_replacement_is_detected_without_the_epoch_of_the_first(
        cluster, connect_client, is_reverted):
    """The first replacement precedes a revert, or is forced below format 7."""
    def swap_topics(*options):
        [topic] = cluster.query_admin("topic", "list", "--deleted")["topics"]
        cluster.run_admin("topic", "delete", "events")
        cluster.run_admin("topic", "undelete", topic["deleted_name"], *options)

    if not is_reverted:
        revert_to_format(cluster, 6)
    delete_topics(cluster)
    cluster.run_admin("topic", "undelete", "other", "--as", "events", "--force")
    swap_topics("--force")
    revert_to_format(cluster, 6)
    cluster.run_admin("upgrade", "finalize")
    client = connect_client(cluster, 1)
    replaced_epoch = fetch_first_epoch(client)
    swap_topics()
    assert fetch_epoch_end(client, replaced_epoch) == 0
