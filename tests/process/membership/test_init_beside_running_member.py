"""The chart runs `cluster init --if-needed` at each upgrade, with nodes 1 to 3 as the seeds."""

import json
import re

import pytest

from harness.commands import wait_until


def set_seeds(cluster, node_id, seed_node_ids):
    path = cluster.get_node_directory(node_id) / "node.toml"
    seeds = json.dumps([cluster.get_peer_address(seed) for seed in seed_node_ids])
    path.write_text(re.sub(r"(?m)^seeds = .*$", f"seeds = {seeds}", path.read_text()))


@pytest.mark.parametrize("seed_node_ids", [
    [1, 2, 3, 4],
    pytest.param([1, 2, 3], marks=pytest.mark.bug(4911))])
def test_empty_seeds_found_no_cluster_beside_a_member(start_fault_cluster, seed_node_ids):
    cluster = start_fault_cluster(4, 1)
    cluster.run_dev("kill", 1, 2, 3)
    for node_id in (1, 2, 3):
        cluster.wipe_node(node_id)
        set_seeds(cluster, node_id, seed_node_ids)
    log_size = len(cluster.read_log(4))
    cluster.start_nodes([1, 2, 3])
    wait_until(lambda: "event=peer_connected shard=0 peer=1 " in cluster.read_log(4)[log_size:],
               "a connection from node 4 to node 1")
    result = cluster.run_admin("cluster", "init", "--if-needed", "--timeout=15s", node_id=1,
                               expected_status=None)
    assert "Created cluster" not in result.stdout
