"""Large metadata is stored as a base file and its changes only from format 5."""

from harness.commands import VRLOG, wait_until
from harness.releases.release_binaries import PREVIOUS_RELEASE
from harness.releases.release_cluster import ReleaseCluster


def test_revert_removes_the_base_file_before_a_rollback(start_cluster):
    def count_base_files():
        return [len(list(cluster.get_data_directory(node_id).glob("metadata-base-?.frame")))
                for node_id in (1, 2, 3)]

    cluster = ReleaseCluster(start_cluster(3, "--binary", PREVIOUS_RELEASE), None)
    cluster.change_format("revert", 4, "--format-version=4")
    cluster.roll_nodes(VRLOG)
    cluster.change_format("finalize", 5, "--format-version=5")
    cluster.create_topic("wide", 1025, 1)
    wait_until(lambda: count_base_files() == [1, 1, 1], "one base file on each node")
    cluster.run_dev("kill", 1, 2, 3)
    cluster.start_nodes(1, 2, 3)
    cluster.change_format("revert", 4)
    assert count_base_files() == [0, 0, 0]
    cluster.roll_nodes(PREVIOUS_RELEASE)
    assert len(cluster.list_partitions("wide")) == 1025
    for node_id in (1, 2, 3):
        assert "metadata_cache_missing" not in cluster.read_log(node_id)
