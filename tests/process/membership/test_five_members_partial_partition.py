"""A group of five serves if one member reaches a majority in both directions."""

import pytest

from harness.commands import wait_until
from harness.faults.network import add_reverse_links, drop_packets
from harness.faults.produce_connection import append_record
from harness.symptoms import check_symptom

pytestmark = pytest.mark.bug(433)


@pytest.mark.known_bug(433, is_race=True)
def test_member_with_two_separated_peers_leads(start_fault_cluster):
    cluster = start_fault_cluster(5, 1, 5, has_private_network=True, slow_node_threshold="10s")
    cluster.run_admin("partition", "move", "events", 0, "--nodes", "4,5,1,2,3")
    wait_until(lambda: cluster.get_primary("events") == 4, "the preferred primary")
    with drop_packets(cluster, add_reverse_links([(2, 3)])):
        cluster.run_dev("kill", 4, 5)
        with check_symptom():
            wait_until(lambda: append_record(cluster, 1) == 0, "an append", timeout=8)
