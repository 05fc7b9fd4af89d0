"""A batch that is delayed by less than failure_timeout is not stored behind a later one."""

import time

import pytest

from faults.node_client import make_batch
from faults.node_faults import pause_nodes
from regressions.appends import append_values, check_not_overtaken


@pytest.mark.known_bug(204, is_race=True)
def test_briefly_delayed_batch_is_not_overtaken(start_fault_cluster, connect_client):
    cluster = start_fault_cluster(partition_count=1, failure_timeout="1500ms")
    primary_id = cluster.get_primary("events")
    forwarder_id = primary_id % 3 + 1
    client = connect_client(cluster, forwarder_id)
    client.append_batch(make_batch([b"initial"]))
    with pause_nodes(cluster, [forwarder_id]):
        time.sleep(0.05)
        client.send_batch(make_batch([b"first"]))
        later_offset = append_values(cluster, primary_id, [b"second"])
    check_not_overtaken(client, later_offset)
