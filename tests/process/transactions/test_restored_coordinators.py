"""A running transactional producer beside `confirm-restore` of its coordinator."""

import shutil

import pytest
from confluent_kafka import KafkaException

from harness.clients.transactions import create_transactional_producer, write_transaction
from harness.commands import wait_until
from harness.releases.release_binaries import PREVIOUS_FORMAT, PREVIOUS_RELEASE
from harness.scenarios.formats import revert_to_format
from harness.scenarios.restored_groups import back_up_nodes
from harness.scenarios.restores import confirm_until_recovered, restore_nodes
from harness.symptoms import check_symptom

pytestmark = pytest.mark.bug(1223)


def try_commit(producer):
    try:
        producer.commit_transaction(60)
    except KafkaException as error:
        assert "fenced" in str(error)
        return False
    return True


def restore_cluster(cluster, backups):
    restore_nodes(cluster, cluster.node_ids, backups)
    confirm_until_recovered(cluster)
    for backup in backups:
        shutil.rmtree(backup.path)


def commit_lost_transaction(cluster, value):
    """Returns whether the commit succeeds."""
    producer = create_transactional_producer(cluster.bootstrap, "billing")
    write_transaction(producer, "events", [value])
    backups = back_up_nodes(cluster, cluster.node_ids, "replace")
    write_transaction(producer, "events", ["lost"], is_committed=None)
    restore_cluster(cluster, backups)
    return try_commit(producer)


def test_each_restore_refuses_the_commit_of_a_lost_transaction(start_fault_cluster):
    cluster = start_fault_cluster(partition_count=1, consumer_group_partition_count=1)
    assert not commit_lost_transaction(cluster, "first")
    assert not commit_lost_transaction(cluster, "second")

    # Neither a revert nor a rollback fences a producer again.
    producer = create_transactional_producer(cluster.bootstrap, "billing")
    write_transaction(producer, "events", ["third"], is_committed=None)
    revert_to_format(cluster, PREVIOUS_FORMAT)
    cluster.run_dev("roll", "--binary", PREVIOUS_RELEASE)
    assert try_commit(producer)
    wait_until(lambda: cluster.consume_lines("events") == ["first", "second", "third"],
               "the commits")
    cluster.run_admin("cluster", "verify")


def test_transaction_whose_abort_is_lost_is_aborted_again(start_fault_cluster):
    cluster = start_fault_cluster(partition_count=1, consumer_group_partition_count=1)
    producer = create_transactional_producer(cluster.bootstrap, "billing")
    write_transaction(producer, "events", ["aborted"], is_committed=None)
    backups = back_up_nodes(cluster, cluster.node_ids, "replace")
    producer.abort_transaction(60)
    restore_cluster(cluster, backups)
    cluster.produce_lines("events", ["later"])
    wait_until(lambda: cluster.consume_lines("events") == ["later"], "the abort", timeout=10)


@pytest.mark.known_bug(1223)
def test_commit_of_a_lost_transaction_is_refused_at_format_8(start_fault_cluster):
    cluster = start_fault_cluster(partition_count=1, consumer_group_partition_count=1)
    revert_to_format(cluster, 8)
    is_committed = commit_lost_transaction(cluster, "first")
    with check_symptom():
        assert not is_committed
