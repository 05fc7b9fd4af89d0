"""A damaged range with no reachable copy delays the repair of no other range."""

import pytest

from harness.commands import wait_until
from harness.scenarios import segment_damage

pytestmark = pytest.mark.bug(406)


def test_later_range_is_repaired(start_fault_cluster, connect_client):
    cluster = start_fault_cluster(**segment_damage.OPTIONS)
    lines = segment_damage.fill_segments(cluster)
    cluster.run_admin("partition", "move", "events", 0, "--nodes=1,2,3")
    for node_id in cluster.node_ids:
        segment_damage.damage_segments(cluster, node_id, [0, 2] if node_id == 1 else [0])
    wait_until(lambda: cluster.get_primary("events") == 1, "node 1 to lead")
    client = connect_client(cluster, 1)

    def fetch_values(offset):
        client.send_fetch({0: offset})
        return client.read_fetch()[0].values

    def is_first_range_found():
        return not fetch_values(0) and cluster.list_replicas(1, "events")[0]["is_damaged"]

    wait_until(is_first_range_found, "the damage at offset=0")
    offset = int(segment_damage.list_segments(cluster, 1)[2].name.partition(".")[0])
    assert wait_until(lambda: fetch_values(offset), "the repair")[0].decode() == lines[offset]
