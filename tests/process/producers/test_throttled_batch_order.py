"""A batch that waits for a quota is not stored behind one that its producer sent later."""

import pytest

from harness.faults.node_client import make_batch
from harness.scenarios.appends import append_values, check_not_overtaken
from harness.scenarios.formats import revert_to_format

pytestmark = pytest.mark.bug(201)


@pytest.mark.parametrize("format_version", [6, 7])
def test_throttled_batch_is_not_overtaken_after_drain(
        start_fault_cluster, connect_client, format_version):
    cluster = start_fault_cluster(partition_count=1)
    cluster.run_admin("quota", "set", "--default-client-id", "--producer-byte-rate", "10KiB")
    revert_to_format(cluster, format_version)
    primary_id = cluster.get_primary("events")
    cluster.call_node(primary_id, "cluster.sync_metadata")
    client = connect_client(cluster, primary_id, client_id="producer")
    # The response throttles the connection for 5 s.
    client.append_batch(make_batch([bytes(60 << 10)]))
    client.send_batch(make_batch([b"first"]))
    cluster.run_admin("node", "drain", primary_id)
    later_offset = append_values(cluster, primary_id % 3 + 1, [b"second"], "producer")
    check_not_overtaken(client, later_offset)
