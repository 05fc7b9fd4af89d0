"""A transaction of which one partition is lost for good."""

import pytest

from harness.clients.transactions import create_transactional_producer, write_transaction
from harness.commands import wait_until
from harness.scenarios.transaction_requests import InitRequest


@pytest.mark.parametrize("is_transaction_open", [
    False, pytest.param(True, marks=pytest.mark.bug(4972))])
def test_producer_starts_after_partition_is_sealed(start_fault_cluster, connect_client,
                                                   is_transaction_open):
    cluster = start_fault_cluster(3, 1, 1)
    producer = create_transactional_producer(cluster.bootstrap, "billing")
    write_transaction(producer, "events", ["value"], is_committed=None)
    if not is_transaction_open:
        # This waits for the abort to reach every participant.
        create_transactional_producer(cluster.bootstrap, "billing")
    [[lost_node_id]] = cluster.list_members("events")
    cluster.run_dev("kill", lost_node_id)
    cluster.run_admin("partition", "seal", "events", 0, "--force")

    client = connect_client(cluster, lost_node_id % 3 + 1)
    wait_until(lambda: client.call_api(InitRequest("billing", 60_000)).error_code == 0,
               "the success of InitProducerId", 10)
