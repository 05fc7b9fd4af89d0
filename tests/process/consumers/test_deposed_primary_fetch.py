"""A Fetch that does not wait gets current offsets or an error, also from a deposed primary."""

import pytest

from harness.faults.network import add_reverse_links, drop_packets, make_links
from harness.faults.node_faults import pause_nodes
from harness.scenarios.appends import append_values

pytestmark = pytest.mark.bug(208)


def test_resumed_primary_reports_no_stale_offsets(start_fault_cluster, connect_client):
    cluster = start_fault_cluster(partition_count=1, has_private_network=True)
    append_values(cluster, 1, [b"first"])
    primary_id = cluster.get_primary("events")
    client = connect_client(cluster, primary_id)
    with drop_packets(cluster, add_reverse_links(make_links([primary_id], cluster.node_ids))):
        with pause_nodes(cluster, [primary_id]):
            last_offset = append_values(cluster, primary_id % 3 + 1, [b"second"])
            client.send_fetch({0: 0})
        result = client.read_fetch()[0]
    assert result.error != 0 or result.high_watermark > last_offset
