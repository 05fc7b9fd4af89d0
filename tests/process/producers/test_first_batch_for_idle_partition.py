"""After a roll, a connection's first batch for an idle partition gets no error."""

import time

import pytest
from kafka.protocol.metadata import MetadataRequest

from harness.commands import VRLOG, wait_until
from harness.faults.node_client import make_batch
from harness.scenarios.appends import append_values
from harness.scenarios.primaries import wait_for_preferred_primary
from harness.upgrade import upgrade_node

pytestmark = pytest.mark.bug(523)

CLIENT_ID = "producer"


@pytest.mark.parametrize("is_forwarded", [False, True])
def test_first_batch_after_roll_is_stored(start_fault_cluster, connect_client, is_forwarded):
    cluster = start_fault_cluster(partition_count=1, failure_timeout="1500ms")
    primary_id = wait_for_preferred_primary(cluster)
    append_values(cluster, primary_id % 3 + 1, [b"old"], CLIENT_ID)
    time.sleep(1)
    node_id = (primary_id + 1) % 3 + 1 if is_forwarded else primary_id
    client = connect_client(cluster, node_id, client_id=CLIENT_ID)
    client.call_api(MetadataRequest[1](["events"]))
    time.sleep(2)
    upgrade_node(cluster, primary_id, VRLOG)
    wait_until(lambda: cluster.has_primary([primary_id], "events"), "the return of the primary")
    error, _ = client.append_batch(make_batch([b"new"]))
    assert error == 0
