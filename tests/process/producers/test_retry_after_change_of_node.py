"""The refusal that follows a client ID's change of node causes no duplicate and no reordering."""

import time
import uuid

import pytest

from harness.commands import wait_until
from harness.faults.node_client import make_batch
from harness.faults.node_faults import pause_nodes
from harness.scenarios.appends import append_values
from harness.symptoms import check_symptom
from kafka import KafkaProducer

pytestmark = pytest.mark.bug(252)

CLIENT_ID = "producer"
NOT_LEADER_OR_FOLLOWER = 6
REQUEST_TIMED_OUT = 7
MIN_CLOSE_DELAY = 0.04


def provoke_refusal(cluster, connect_client):
    """Returns a connection that has read a refusal, and a time before it sent that batch."""
    primary_id = cluster.get_primary("events")
    client_id = uuid.uuid4().hex
    client = connect_client(cluster, primary_id, client_id=client_id)
    assert client.append_batch(make_batch([b"initial"]))[0] == 0
    append_values(cluster, primary_id % 3 + 1, [b"moved"], client_id)
    batch = make_batch([b"refused"])
    start_time = time.monotonic()
    assert client.append_batch(batch)[0] == REQUEST_TIMED_OUT
    return client, start_time


def test_close_does_not_follow_the_refusal_at_once(start_fault_cluster, connect_client):
    """kafka-python discards the responses that it reads together with the end of the stream."""
    cluster = start_fault_cluster(partition_count=1, failure_timeout="1500ms")
    client, start_time = provoke_refusal(cluster, connect_client)
    assert client.socket.recv(1) == b""
    assert time.monotonic() - start_time >= MIN_CLOSE_DELAY


def test_successor_is_answered_before_the_close(start_fault_cluster, connect_client):
    def try_successor():
        """Returns False if this process was too slow to send the successor before the close."""
        client, start_time = provoke_refusal(cluster, connect_client)
        try:
            error, _ = client.append_batch(make_batch([b"successor"]))
        except ConnectionError:
            error = None
        else:
            assert error == NOT_LEADER_OR_FOLLOWER
            assert client.socket.recv(1) == b""
        assert time.monotonic() - start_time >= MIN_CLOSE_DELAY
        return error is not None

    cluster = start_fault_cluster(partition_count=1, failure_timeout="1500ms")
    wait_until(try_successor, "a response to the successor of a refused batch")
    assert set(cluster.consume_lines("events")) == {"initial", "moved"}


@pytest.mark.parametrize("is_forwarded", [False, True])
@pytest.mark.parametrize("max_in_flight", [
    1, pytest.param(5, marks=pytest.mark.known_bug(252, is_race=True))])
def test_retries_keep_the_order(start_fault_cluster, request, is_forwarded, max_in_flight):
    cluster = start_fault_cluster(partition_count=1, failure_timeout="1500ms")
    primary_id = cluster.get_primary("events")
    producer = KafkaProducer(bootstrap_servers=cluster.bootstrap, client_id=CLIENT_ID, retries=10,
                             max_in_flight_requests_per_connection=max_in_flight,
                             api_version=(2, 1))
    request.addfinalizer(producer.close)
    producer.send("events", b"initial").get(20)
    if is_forwarded:
        cluster.run_admin("node", "drain", primary_id)
    # Another producer with this client ID uses another node.
    offset = append_values(cluster, primary_id % 3 + 1, [b"moved"], CLIENT_ID)
    values = ["first", "second", "third"]
    # The pause keeps several requests in flight.
    with pause_nodes(cluster, [primary_id]):
        for value in values:
            time.sleep(0.05)
            producer.send("events", value.encode())
        time.sleep(0.05)
    producer.flush(20)
    stored_values = cluster.consume_lines("events")[offset + 1:]
    assert set(stored_values) == set(values)
    with check_symptom():
        assert stored_values == values
