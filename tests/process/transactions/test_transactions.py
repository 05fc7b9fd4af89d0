"""Transactions of librdkafka, as consumers and operators see them."""

import sys

import pytest
from confluent_kafka import KafkaException

from harness.admin_http import read_metrics
from harness.clients.transactions import create_transactional_producer, write_transaction
from harness.commands import SOURCE_DIRECTORY, run_command, wait_until


def read_with_kcat(cluster, topic):
    return run_command("kcat", "-C", "-e", "-b", cluster.bootstrap, "-t", topic).stdout.split()


def write_mixed_log(cluster, topic):
    """Leaves a transaction open, and returns its producer."""
    cluster.create_topic(topic)
    producer = create_transactional_producer(cluster.bootstrap, topic)
    write_transaction(producer, topic, ["a", "b"])
    write_transaction(producer, topic, ["aborted"], is_committed=False)
    write_transaction(producer, topic, ["c"])
    write_transaction(producer, topic, ["open"], is_committed=None)
    return producer


def test_readers_see_only_committed_records(shared_cluster):
    producer = write_mixed_log(shared_cluster, "mixed")
    assert read_with_kcat(shared_cluster, "mixed") == ["a", "b", "c"]
    assert shared_cluster.consume_lines("mixed") == ["a", "b", "c"]
    producer.commit_transaction(60)
    wait_until(lambda: shared_cluster.consume_lines("mixed") == ["a", "b", "c", "open"], "a commit")


def test_operator_finds_and_aborts_an_open_transaction(shared_cluster):
    def query_transactions(*arguments):
        return shared_cluster.run_client("transaction", *arguments).stdout

    def get_oldest_age():
        return max(read_metrics(shared_cluster.get_admin_address(node_id))[
            "vrlog_oldest_transaction_age_seconds"] for node_id in shared_cluster.node_ids)

    producer = write_mixed_log(shared_cluster, "stuck")
    assert "Ongoing" in query_transactions("list")
    assert "stuck-0" in query_transactions("describe", "stuck")
    wait_until(lambda: get_oldest_age() > 0, "the age of the transaction")
    _, start_offset, producer_id, *_ = query_transactions(
        "list", "--topic", "stuck").splitlines()[1].split()
    assert start_offset == "7"
    query_transactions("abort", "--topic", "stuck", "--producer-id", producer_id)
    shared_cluster.produce_lines("stuck", ["d"])
    assert shared_cluster.consume_lines("stuck") == ["a", "b", "c", "d"]
    with pytest.raises(KafkaException, match="fenced"):
        producer.commit_transaction(60)


def test_example_invoices_each_order_once(shared_cluster):
    for topic in ("orders", "invoices"):
        shared_cluster.create_topic(topic)
    for order in ("first", "second"):
        shared_cluster.produce_lines("orders", [order])
        run_command(sys.executable, SOURCE_DIRECTORY / "examples/invoices.py", "--count", 1,
                    "--bootstrap", shared_cluster.bootstrap)
    expected = ["invoice for first", "invoice for second"]
    wait_until(lambda: shared_cluster.consume_lines("invoices") == expected, "both invoices")


def test_salvage_copies_only_committed_records(shared_cluster):
    producer = write_mixed_log(shared_cluster, "lost")
    report = shared_cluster.query_admin("partition", "salvage", "lost", 0, "--to", "saved",
                                        "--force", "--bootstrap", shared_cluster.bootstrap)
    assert shared_cluster.consume_lines("saved") == ["a", "b", "c"]
    assert report["record_count"] == 3
    assert [entry["start_offset"] for entry in report["undecided_transactions"]] == [7]
    producer.abort_transaction(60)
    # This waits for the abort to reach every participant.
    create_transactional_producer(shared_cluster.bootstrap, "lost")


def test_deleted_topic_ends_its_transaction(shared_cluster):
    producer = write_mixed_log(shared_cluster, "deleted")
    shared_cluster.run_admin("topic", "delete", "deleted")
    producer.commit_transaction(60)
    create_transactional_producer(shared_cluster.bootstrap, "deleted")
    shared_cluster.run_admin("topic", "undelete", "deleted")
    assert shared_cluster.consume_lines("deleted") == ["a", "b", "c", "open"]


def test_transactional_records_block_a_revert(cluster):
    write_mixed_log(cluster, "events").commit_transaction(60)
    wait_until(lambda: cluster.list_partitions("events")[0]["stored_bytes"] > 0,
               "the partition's report")
    cluster.run_admin("upgrade", "revert", "--format-version=8")
    assert "transaction" in cluster.run_admin("upgrade", "revert", expected_status=1).stderr


@pytest.mark.bug(2240)
def test_status_at_format_9_names_the_transactions_that_block_format_7(start_fault_cluster):
    cluster = start_fault_cluster(1, 1, 1)
    cluster.run_admin("upgrade", "revert", "--format-version=7")
    cluster.run_admin("upgrade", "finalize")
    write_transaction(create_transactional_producer(cluster.bootstrap, "billing"), "events", ["a"])
    wait_until(lambda: "events/0 uses trans" in cluster.run_admin("upgrade", "status").stdout,
               "the partition's report")
    assert "transaction" in cluster.run_admin("upgrade", "revert", expected_status=1).stderr
    assert cluster.call_node(1, "upgrade.status")["format_level"] == 9
