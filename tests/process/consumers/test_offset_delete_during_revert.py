"""An OffsetDelete that a revert to format 4 overtakes is refused."""

import pytest
from kafka.errors import UnsupportedVersionError
from kafka.protocol.types import Array, Int16, Int32, String

from harness.commands import wait_until
from harness.faults import network
from harness.faults.node_client import define_request

pytestmark = pytest.mark.bug(426)

OffsetDeleteRequest = define_request(
    47, 0, {"group": String(), "topics": Array(("name", String()), ("partitions", Array(Int32)))},
    {"error_code": Int16})


def test_offset_delete_gets_unsupported_version(start_fault_cluster, connect_client):
    cluster = start_fault_cluster(3, 1, has_private_network=True, failure_timeout="10s",
                                  format_version=5)
    control_primary = cluster.query_admin("cluster", "status")["control_primary"]
    entry_node, coordinator = set(cluster.node_ids) - {control_primary}
    client = connect_client(cluster, entry_node)
    client.find_coordinator("group")
    cluster.wait_until_recovered()
    group = next(group for group in map("group-{}".format, range(100))
                 if client.find_coordinator(group) == coordinator)
    client.commit_offsets(group, {0: 1})

    # A new connection first asks the coordinator for a fencing token.
    client = connect_client(cluster, entry_node)
    with network.drop_packets(cluster, [(entry_node, coordinator)]):
        client.send_request(OffsetDeleteRequest(group, [("events", [0])]))
        log_size = len(cluster.read_log(entry_node))
        cluster.call_node(control_primary, "upgrade.revert", format_version=4)
        wait_until(lambda: "level=4" in cluster.read_log(entry_node)[log_size:], "format 4")
    assert client.read_response().error_code == UnsupportedVersionError.errno
