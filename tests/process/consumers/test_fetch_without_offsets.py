"""A partition whose primary answers late has offsets or an error in the Fetch response."""

import time

import pytest

from harness.faults.node_faults import pause_nodes
from harness.symptoms import check_symptom

pytestmark = pytest.mark.bug(209)


def test_late_partition_has_offsets_or_error(start_fault_cluster, connect_client):
    cluster = start_fault_cluster(partition_count=3, failure_timeout="1500ms")
    for partition in range(3):
        cluster.produce_lines("events", ["value"], "--partition", partition)
    primary_id = cluster.get_primary("events")
    client = connect_client(cluster, primary_id % 3 + 1)
    with pause_nodes(cluster, [primary_id]):
        time.sleep(0.05)
        client.send_fetch({0: 0, 1: 0, 2: 0})
        time.sleep(0.3)
    results = client.read_fetch().values()
    with check_symptom():
        assert all(result.error != 0 or result.high_watermark == 1 for result in results), results
