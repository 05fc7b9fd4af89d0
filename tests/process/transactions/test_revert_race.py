"""A transaction that starts together with a revert."""

import time

import pytest

from harness.clients.transactions import create_transactional_producer, write_transaction


def revert_before_report(cluster):
    """Starts a revert that a partition's transactional record blocks."""
    producer = create_transactional_producer(cluster.bootstrap, "billing")
    for attempt in range(20):
        topic = f"invoices-{attempt}"
        cluster.create_topic(topic, 1, 1)
        producer.list_topics(topic, 60)
        cluster.wait_until_idle()
        write_transaction(producer, topic, ["value"])
        if "error" not in cluster.call_node(1, "upgrade.revert", format_version=7):
            return
        # The report of the partition or of the coordinator came first.
        cluster.run_admin("topic", "delete", topic, "--purge")
        # Without this interval, every report of the coordinator can have an open transaction.
        time.sleep(2)
    raise AssertionError("each revert was refused")


@pytest.mark.bug(4973)
def test_finalize_ends_blocked_revert(start_fault_cluster):
    cluster = start_fault_cluster(1, 1, 1)
    revert_before_report(cluster)
    assert "unfinished" in cluster.run_admin("upgrade", "revert", "--format-version=7",
                                             expected_status=1).stderr
    result = cluster.run_admin("upgrade", "finalize", "--timeout=15s", expected_status=None)
    assert result.returncode == 0, result.stderr
