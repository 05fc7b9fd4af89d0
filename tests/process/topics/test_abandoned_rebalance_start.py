"""An abandoned `rebalance start` does not run after a confirmed `rebalance pause`."""

import pytest

from harness.commands import wait_until
from harness.faults.network import drop_packets, make_links
from harness.filler import make_filler_lines

pytestmark = pytest.mark.bug(102)


@pytest.mark.parametrize("has_move", [False, True], ids=["control", "move_in_progress"])
def test_abandoned_start_spares_pause(start_fault_cluster, has_move):
    cluster = start_fault_cluster(5, 1, has_private_network=True, transfer_rate="256KiB")
    cluster.run_admin("partition", "move", "events", 0, "--nodes", "1,2,3")
    if has_move:
        cluster.produce_lines("events", make_filler_lines(10_000, 1000))
        cluster.run_admin("partition", "move", "events", 0, "--nodes", "4,2,3", "--timeout=300ms",
                          expected_status=1)
    # The control primary would propose the start at once, before it is abandoned.
    isolated_id = 4 if cluster.call_node(1, "cluster.status")["control_primary"] == 5 else 5
    with drop_packets(cluster, make_links([isolated_id], cluster.node_ids)):
        cluster.run_admin("rebalance", "start", "--timeout=300ms", node_id=isolated_id,
                          expected_status=1)
        cluster.run_admin("rebalance", "pause", node_id=1)
    wait_until(lambda: 'event=admin_response operation="rebalance.start"'
               in cluster.read_log(isolated_id), "the end of the abandoned request")
    assert not any('event=admin_change operation="rebalance.start"' in cluster.read_log(node_id)
                   for node_id in cluster.node_ids)
