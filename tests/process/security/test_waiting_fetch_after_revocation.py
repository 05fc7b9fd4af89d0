"""A Fetch that is waiting returns no record that was appended after its user lost access."""

import time

import pytest
from kafka.protocol.fetch import FetchRequest

from harness.faults.node_client import make_batch
from harness.faults.security import set_password

pytestmark = pytest.mark.bug(317)


@pytest.mark.parametrize("command", [("delete", "reader"),
                                     ("revoke", "reader", "read", "--name=events")])
def test_waiting_fetch_returns_no_later_record(start_fault_cluster, connect_client, command):
    cluster = start_fault_cluster(1, 1, 1, is_secure=True)
    set_password(cluster, "reader")
    cluster.run_admin("user", "grant", "reader", "read", "--name=events")
    reader = connect_client(cluster, 1, "reader")
    reader.send_request(FetchRequest[5](-1, 60_000, 1, 4096, 0, [("events", [(0, 0, -1, 4096)])]))
    time.sleep(0.5)
    cluster.run_admin("user", *command)
    assert connect_client(cluster, 1).append_batch(make_batch([b"confidential"]))[0] == 0
    assert reader.read_fetch()[0].values == []
