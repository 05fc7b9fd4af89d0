"""A boot that cannot read the checkpoint log leaves its files for a later boot."""

import pytest

from harness.faults.read_faults import WHOLE_FILE

pytestmark = pytest.mark.bug(125)


def test_unreadable_checkpoint_log_is_kept(read_faults, start_fault_cluster):
    cluster = start_fault_cluster(partition_count=1, checkpoint_interval="1d")
    cluster.produce_lines("events", ["first"])
    cluster.run_admin("cluster", "verify")
    cluster.run_dev("stop", *cluster.node_ids)
    paths = sorted(cluster.directory.glob("node-*/data/shard-*/checkpoints/*"))
    with read_faults.fail_reads({"*/checkpoints/*": WHOLE_FILE}):
        cluster.start_nodes(cluster.node_ids)
        cluster.run_dev("stop", *cluster.node_ids)
    assert all("lost its checkpoint" in cluster.read_log(node_id) for node_id in cluster.node_ids)
    assert all(path.exists() for path in paths)
    cluster.start_nodes(cluster.node_ids)
    assert cluster.consume_lines("events") == ["first"]
