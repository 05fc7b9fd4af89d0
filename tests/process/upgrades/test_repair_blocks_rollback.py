"""After an accepted revert to format 4, a repaired node has no segment of layout 3."""

import pytest

from harness.commands import wait_until
from harness.faults.damage import SEGMENTS
from harness.faults.node_faults import stop_nodes
from harness.releases.release_binaries import PREVIOUS_RELEASE
from harness.scenarios.appends import delete_records
from harness.scenarios.checkpoints import wait_for_checkpoint
from harness.scenarios.formats import revert_to_format
from harness.upgrade import upgrade_node

pytestmark = pytest.mark.bug(512)


def test_repaired_node_rolls_back(start_fault_cluster, connect_client):
    def wait_for_success(*arguments):
        wait_until(lambda: cluster.run_admin(*arguments, expected_status=None).returncode == 0,
                   f"the success of {arguments}")

    cluster = start_fault_cluster(partition_count=1, record_deletion_delay="500ms",
                                  checkpoint_interval="1s")
    cluster.produce_lines("events", ["compressed"] * 10)
    revert_to_format(cluster, 5)
    cluster.produce_lines("events", ["compact"] * 10)
    wait_for_checkpoint(cluster, 3)
    with stop_nodes(cluster, [3]):
        _, compact_path = sorted(cluster.get_data_directory(3).glob(SEGMENTS))
        for path in compact_path.parent.glob(compact_path.name.split(".")[0] + ".*"):
            path.unlink()
    wait_for_success("cluster", "verify")
    delete_records(connect_client(cluster, 1), 10)
    wait_for_success("upgrade", "revert", "--format-version", 4)
    assert not list(cluster.get_data_directory(3).rglob("*.3.segment"))
    upgrade_node(cluster, 3, PREVIOUS_RELEASE)
