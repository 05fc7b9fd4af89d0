"""The retry of a stored batch gets its original offset, also after a seal."""

import pytest

from harness.commands import wait_until
from harness.faults.node_client import make_batch

pytestmark = pytest.mark.bug(259)

POLICY_VIOLATION = 44


def test_retry_gets_original_offset(start_fault_cluster, connect_client):
    cluster = start_fault_cluster(1, 1, 1)
    client = connect_client(cluster, 1)
    producer_id = client.allocate_producer_id()
    batch = make_batch([b"stored"], producer_id, 0)
    assert client.append_batch(batch) == (0, 0)
    cluster.run_admin("partition", "seal", "events", 0, "--force")
    wait_until(lambda: connect_client(cluster, 1).append_batch(make_batch([b"new"]))[0]
               == POLICY_VIOLATION, "the seal")
    assert connect_client(cluster, 1).append_batch(batch) == (0, 0)
