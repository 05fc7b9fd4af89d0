"""A running node does not keep acknowledging into a WAL that no boot can read."""

import shutil

import pytest

from harness.commands import wait_until
from harness.faults.damage import delete_path
from harness.faults.node_faults import kill_nodes

pytestmark = pytest.mark.bug(173)

OPTIONS = {"partition_count": 1, "shard_count": 1, "checkpoint_interval": "1h"}


def replace_with_copy(path):
    shutil.copy(path, path.with_name("copy")).replace(path)


@pytest.mark.parametrize("damage_file", [delete_path, replace_with_copy])
def test_scrubber_fails_disk(start_fault_cluster, damage_file):
    cluster = start_fault_cluster(scrub_interval="200ms", **OPTIONS)
    cluster.produce_lines("events", ["before"])
    cluster.wait_until_recovered()
    damage_file(cluster.get_data_directory(1) / "shard-0/wal")
    wait_until(lambda: not cluster.is_running(1), "the exit of node 1")
    assert "was deleted or replaced" in cluster.read_log(1)
    cluster.start_node(1)
    cluster.wait_until_recovered()
    cluster.produce_lines("events", ["after"])
    with kill_nodes(cluster, cluster.node_ids):
        pass
    cluster.wait_until_recovered()
    assert cluster.consume_lines("events") == ["before", "after"]


@pytest.mark.parametrize("damage_file", [delete_path, replace_with_copy])
def test_no_acknowledgement_before_next_scrub(start_fault_cluster, damage_file):
    cluster = start_fault_cluster(scrub_interval="1d", **OPTIONS)
    cluster.produce_lines("events", ["before"])
    cluster.wait_until_recovered()
    for node_id in cluster.node_ids:
        damage_file(cluster.get_data_directory(node_id) / "shard-0/wal")
    cluster.run_client("produce", "events", "--timeout=5s", input_text="value\n", expected_status=1)
    wait_until(lambda: not any(map(cluster.is_running, cluster.node_ids)), "the exit of all nodes")
    for node_id in cluster.node_ids:
        assert "was deleted or replaced" in cluster.read_log(node_id)
