"""A transaction that starts together with a revert."""

import pytest

from harness.clients.transactions import create_transactional_producer, write_transaction


@pytest.mark.bug(4751)
@pytest.mark.bug(4973)
def test_producer_continues_after_a_revert_that_precedes_its_report(start_fault_cluster):
    """The first call is refused if the partition's report comes first, with the same result."""
    cluster = start_fault_cluster(1, 1, 1)
    # From format 9, the first call would take only the step to format 8.
    cluster.run_admin("upgrade", "revert", "--format-version=8")
    producer = create_transactional_producer(cluster.bootstrap, "billing")
    producer.list_topics("events", 60)
    cluster.wait_until_idle()
    write_transaction(producer, "events", ["first"])
    cluster.call_node(1, "upgrade.revert", format_version=7)
    assert "transaction" in cluster.run_admin("upgrade", "revert", "--format-version=7",
                                              expected_status=1).stderr
    assert cluster.query_admin("upgrade", "status")["format_level"] == 8
    write_transaction(producer, "events", ["second"])
