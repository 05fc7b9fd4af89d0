"""No timer lets an idempotent producer's second batch overtake its first."""

import time

import pytest

from harness.faults.node_client import make_batch
from harness.symptoms import check_symptom

pytestmark = pytest.mark.bug(205)


@pytest.mark.known_bug(205)
def test_second_batch_waits_for_first_in_recreated_topic(start_fault_cluster, connect_client):
    cluster = start_fault_cluster(1, 1, 1)
    cluster.run_admin("topic", "delete", "events")
    cluster.create_topic("events", 1, 1)
    client = connect_client(cluster, 1)
    producer_id = client.allocate_producer_id()
    for _ in range(20):
        client.append_batch(make_batch([b"second"], producer_id, 1))
        time.sleep(0.1)
    result = connect_client(cluster, 1).append_batch(make_batch([b"first"], producer_id, 0))
    with check_symptom():
        assert result == (0, 0)
