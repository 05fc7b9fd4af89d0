"""A running node repairs a partition whose directory was deleted."""

import pytest

from harness.commands import wait_until
from harness.faults.damage import delete_path
from harness.scenarios.checkpoints import wait_for_checkpoint

pytestmark = pytest.mark.bug(460)


@pytest.mark.parametrize("parent_index", [0, 1], ids=["segments", "replica"])
@pytest.mark.parametrize("later_lines", [[], ["later"]], ids=["idle", "appending"])
def test_directory_is_restored(start_fault_cluster, parent_index, later_lines):
    cluster = start_fault_cluster(partition_count=1, checkpoint_interval="1s")
    cluster.produce_lines("events", ["first"])
    wait_for_checkpoint(cluster, 1)
    [path] = cluster.get_data_directory(1).glob("**/*.segment")
    delete_path(path.parents[parent_index].rename(cluster.directory / "deleted"))
    cluster.produce_lines("events", later_lines)
    wait_until(lambda: cluster.run_admin("cluster", "verify", "--timeout=2s",
                                         expected_status=None).returncode == 0, "the repair")
    wait_for_checkpoint(cluster, 1)
    assert path.exists() and "event=node_failed" not in cluster.read_log(1)
    assert cluster.consume_lines("events") == ["first", *later_lines]
