"""A transaction of which one partition is lost for good."""

import pytest
from confluent_kafka import KafkaException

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


@pytest.mark.parametrize("is_predecessor_committed", [
    False, pytest.param(True, marks=pytest.mark.bug(5912))])
def test_abort_succeeds_after_sealed_partition_is_refused(start_fault_cluster,
                                                          is_predecessor_committed):
    cluster = start_fault_cluster(3, 1, 1)
    cluster.create_topic("invoices")
    producer = create_transactional_producer(cluster.bootstrap, "billing")
    producer.list_topics("events", 60)
    write_transaction(producer, "invoices", ["value"], is_predecessor_committed)
    [[lost_node_id]] = cluster.list_members("events")
    cluster.run_dev("kill", lost_node_id)
    cluster.run_admin("partition", "seal", "events", 0, "--force")
    cluster.wait_until_idle(sorted(set(cluster.node_ids) - {lost_node_id}))

    producer.begin_transaction()
    producer.produce("events", "value", partition=0)
    with pytest.raises(KafkaException, match="POLICY_VIOLATION") as refusal:
        producer.commit_transaction(60)
    assert refusal.value.args[0].txn_requires_abort()
    producer.abort_transaction(60)
