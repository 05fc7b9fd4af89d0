"""The defence against late requests, as stock clients meet it without a fault."""

import json
import time

import pytest
from confluent_kafka import Producer

from harness.scenarios.transaction_requests import (
    AddOffsetsRequest, EndRequest, InitRequest, call_until_success, initialize_producer,
    make_offset_commit)
from harness.symptoms import check_symptom


@pytest.mark.bug(4216)
def test_librdkafka_aborts_with_a_batch_in_flight(start_fault_cluster):
    """The refusal of a batch that crosses an abort would block it."""
    cluster = start_fault_cluster(1, 1, 1)
    producer = Producer({"bootstrap.servers": cluster.bootstrap, "transactional.id": "billing",
                         "linger.ms": 0})
    producer.init_transactions(60)
    for index in range(300):
        producer.begin_transaction()
        producer.produce("events", b"aborted", partition=0)
        time.sleep(index % 30 / 10_000)
        producer.abort_transaction(30)

    def write_record():
        producer.begin_transaction()
        producer.produce("events", b"value", partition=0)
        assert producer.flush(30) == 0

    def get_epoch():
        result = cluster.run_client("transaction", "describe", "billing", "--json")
        return json.loads(result.stdout)["epoch"]

    write_record()
    aborted_epoch = get_epoch()
    producer.abort_transaction(30)
    write_record()
    producer.commit_transaction(30)
    assert get_epoch() > aborted_epoch


@pytest.mark.bug(4219)
@pytest.mark.known_bug(4219)
def test_second_start_without_a_handshake_fences_the_predecessor(start_fault_cluster,
                                                                 connect_client):
    cluster = start_fault_cluster(1, 1, 1)
    client = connect_client(cluster, 1)
    call_until_success(client, AddOffsetsRequest(*initialize_producer(client, "billing"), "group"))
    responses = [connect_client(cluster, 1).call_api(InitRequest("billing", 60_000))
                 for _ in range(2)]
    with check_symptom():
        assert responses[-1].error_code == 0


@pytest.mark.bug(4220)
@pytest.mark.parametrize("shares_connection", [
    True, pytest.param(False, marks=pytest.mark.known_bug(4220))])
def test_offsets_after_an_abort_get_no_error(start_fault_cluster, connect_client,
                                             shares_connection):
    cluster = start_fault_cluster(1, 1, 1)
    client = connect_client(cluster, 1)
    group_client = client if shares_connection else connect_client(cluster, 1)
    producer = initialize_producer(client, "billing")
    commit = make_offset_commit(producer, "group", partition=0, offset=1)
    call_until_success(client, AddOffsetsRequest(*producer, "group"))
    call_until_success(group_client, commit)
    call_until_success(client, EndRequest(*producer, False))
    call_until_success(client, AddOffsetsRequest(*producer, "group"))
    response = group_client.call_api(commit)
    with check_symptom():
        assert response.error_code == 0
