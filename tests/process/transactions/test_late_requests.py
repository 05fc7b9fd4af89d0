"""Requests that reach a coordinator after their client has abandoned the connection."""

import time

import pytest

from harness.commands import wait_until
from harness.faults.network import add_reverse_links, drop_packets, make_links
from harness.faults.node_client import NodeClient
from harness.scenarios.transaction_requests import (
    AddOffsetsRequest, EndRequest, InitRequest, call_until_success, initialize_producer,
    make_offset_commit)
from harness.symptoms import check_symptom

# INVALID_PRODUCER_EPOCH and PRODUCER_FENCED.
FENCING_ERRORS = (47, 90)


@pytest.mark.parametrize("is_first_attempt_applied", [
    False, pytest.param(True, marks=pytest.mark.bug(2970))])
def test_late_offset_commit_joins_no_transaction(start_fault_cluster, connect_client,
                                                 is_first_attempt_applied):
    """A client retries an applied TxnOffsetCommit if one partition had a retriable error."""
    cluster = start_fault_cluster(1, 2, 1)
    client, abandoned_client = connect_client(cluster, 1), connect_client(cluster, 1)
    producer = initialize_producer(client, "billing")
    aborted_commit = make_offset_commit(producer, "group", partition=0, offset=7)
    call_until_success(client, AddOffsetsRequest(*producer, "group"))
    if is_first_attempt_applied:
        call_until_success(abandoned_client, aborted_commit)
    call_until_success(client, EndRequest(*producer, False))

    call_until_success(client, AddOffsetsRequest(*producer, "group"))
    abandoned_client.call_api(aborted_commit)
    call_until_success(client, make_offset_commit(producer, "group", partition=1, offset=3))
    call_until_success(client, EndRequest(*producer, True))
    wait_until(lambda: client.fetch_committed_offset("group", partition=1) == (0, 3), "the commit")
    result = client.fetch_committed_offset("group", partition=0)
    assert result == (0, -1)


@pytest.mark.parametrize("has_successor_committed", [
    False, pytest.param(True, marks=pytest.mark.bug(2971))])
def test_retry_of_commit_succeeds_after_fencing(start_fault_cluster, connect_client,
                                                has_successor_committed):
    def commit_transaction(producer):
        call_until_success(client, AddOffsetsRequest(*producer, "group"))
        call_until_success(client, make_offset_commit(producer, "group", partition=0, offset=1))
        call_until_success(client, EndRequest(*producer, True))

    client = connect_client(start_fault_cluster(1, 1, 1), 1)
    fenced_producer = initialize_producer(client, "billing")
    commit_transaction(fenced_producer)
    successor = initialize_producer(client, "billing")
    if has_successor_committed:
        commit_transaction(successor)
    response = client.call_api(EndRequest(*fenced_producer, True))
    assert response.error_code == 0


@pytest.mark.bug(5974)
def test_late_initialization_ends_no_transaction(start_fault_cluster, connect_client):
    """The FIN of the abandoned connection arrives after its request."""
    cluster = start_fault_cluster(1, 1, 1)
    client, abandoned_client = connect_client(cluster, 1), connect_client(cluster, 1)
    producer = initialize_producer(client, "billing")
    call_until_success(client, AddOffsetsRequest(*producer, "group"))
    abandoned_client.call_api(InitRequest("billing", 60_000))
    response = client.call_api(EndRequest(*producer, True))
    assert response.error_code == 0


@pytest.mark.bug(5974)
@pytest.mark.known_bug(5974)
def test_late_initialization_between_transactions_fences_no_producer(
        start_fault_cluster, connect_client):
    cluster = start_fault_cluster(1, 1, 1)
    client, abandoned_client = connect_client(cluster, 1), connect_client(cluster, 1)
    producer = initialize_producer(client, "billing")
    call_until_success(client, AddOffsetsRequest(*producer, "group"))
    call_until_success(client, EndRequest(*producer, True))
    abandoned_client.call_api(InitRequest("billing", 60_000))
    response = client.call_api(AddOffsetsRequest(*producer, "group"))
    with check_symptom():
        assert response.error_code not in FENCING_ERRORS


@pytest.mark.bug(5974)
@pytest.mark.parametrize("has_abandoned_request", [
    False, pytest.param(True, marks=pytest.mark.known_bug(5974))])
def test_initialization_held_by_an_isolated_node_fences_no_producer(
        start_fault_cluster, connect_client, has_abandoned_request):
    cluster = start_fault_cluster(partition_count=1, has_private_network=True,
                                  request_hold_timeout="60s")
    client = connect_client(cluster, 1)
    initialize_producer(client, "billing")
    cluster.wait_until_recovered()
    with drop_packets(cluster, add_reverse_links(make_links([3], [1, 2]))):
        with NodeClient(cluster, 3) as abandoned_client:
            if has_abandoned_request:
                abandoned_client.send_request(InitRequest("billing", 60_000))
            time.sleep(0.5)
        producer = initialize_producer(client, "billing")
    cluster.wait_until_recovered()
    # An abort without a transaction opens none, which would defend the producer.
    for _ in range(100):
        response = client.call_api(EndRequest(*producer, False))
        with check_symptom():
            assert response.error_code not in FENCING_ERRORS
        time.sleep(0.1)
