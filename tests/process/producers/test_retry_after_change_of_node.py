"""The refusal that follows a client ID's change of node causes no duplicate and no reordering.

UnsequencedProducers in tests/scenarios checks the errors and the delay of the close.
"""

import pytest

from harness.commands import wait_until
from harness.faults.node_faults import pause_nodes
from harness.scenarios.appends import append_values
from harness.symptoms import check_symptom
from kafka import KafkaProducer

pytestmark = pytest.mark.bug(252)

CLIENT_ID = "producer"


@pytest.mark.parametrize("is_forwarded", [False, True])
@pytest.mark.parametrize("max_in_flight", [
    1, pytest.param(5, marks=pytest.mark.known_bug(252))])
def test_retries_keep_the_order(start_fault_cluster, request, is_forwarded, max_in_flight):
    def count_requests_in_flight():
        return producer.metrics()["producer-metrics"]["requests-in-flight"]

    cluster = start_fault_cluster(partition_count=1, failure_timeout="10s")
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
        for count, value in enumerate(values, 1):
            producer.send("events", value.encode())
            wait_until(lambda: count_requests_in_flight() >= min(count, max_in_flight),
                       "the request in flight")
    producer.flush(20)
    stored_values = cluster.consume_lines("events")[offset + 1:]
    assert sorted(stored_values) == sorted(values)
    with check_symptom():
        assert stored_values == values
