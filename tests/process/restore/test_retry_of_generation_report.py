"""A node that rebuilds peer-generations.frame keeps hearing a peer while another's report fails."""

import time

import pytest

from harness.commands import wait_until
from harness.faults.network import drop_packets
from harness.faults.node_faults import kill_nodes
from harness.scenarios.appends import append_values

pytestmark = pytest.mark.bug(483)

SESSION_TIMEOUT_SECONDS = 2


def test_node_follows_the_peer_that_has_reported(start_fault_cluster):
    cluster = start_fault_cluster(partition_count=1, has_private_network=True,
                                  session_timeout=f"{SESSION_TIMEOUT_SECONDS}s")
    cluster.run_admin("node", "drain", 2)
    append_values(cluster, 1, [b"first"])
    cluster.verify_replicas()
    # Node 3 gets the frames of node 2, but cannot connect to it to ask for its report.
    with drop_packets(cluster, [(3, 2)], condition="tcp flags == syn"):
        with kill_nodes(cluster, [3]):
            (cluster.get_data_directory(3) / "peer-generations.frame").unlink()
        wait_until(lambda: "event=peer_generations_merged source=1" in cluster.read_log(3),
                   "the report of node 1")
        # The request to node 2 times out, and is repeated.
        time.sleep(SESSION_TIMEOUT_SECONDS + 1)
        assert "event=peer_generations_merged source=2" not in cluster.read_log(3)
        offset = append_values(cluster, 1, [b"second"])
        wait_until(lambda: any(replica["topic"] == "events" and replica["end_offset"] > offset
                               for replica in cluster.call_node(3, "node.status")["replicas"]),
                   "the record on node 3", 20)
