"""After a roll, a connection's first batch for an idle partition gets no error."""

import time

import pytest
from kafka.protocol.metadata import MetadataRequest

from faults.node_client import make_batch
from harness.commands import VRLOG
from harness.symptoms import check_symptom
from harness.upgrade import upgrade_node
from regressions.appends import append_values

CLIENT_ID = "producer"


@pytest.mark.known_bug(523, is_race=True)
def test_first_batch_after_roll_is_stored(start_fault_cluster, connect_client):
    cluster = start_fault_cluster(partition_count=1, failure_timeout="1500ms")
    primary_id = cluster.get_primary("events")
    append_values(cluster, primary_id % 3 + 1, [b"old"], CLIENT_ID)
    time.sleep(1)
    client = connect_client(cluster, primary_id, client_id=CLIENT_ID)
    client.call_api(MetadataRequest[1](["events"]))
    time.sleep(2)
    upgrade_node(cluster, primary_id, VRLOG)
    error, _ = client.append_batch(make_batch([b"new"]))
    with check_symptom():
        assert error == 0
