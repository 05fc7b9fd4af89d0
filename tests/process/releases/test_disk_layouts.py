"""What older releases do with a changed shard count, and with one of several directories."""

import pytest

from harness.commands import VRLOG, run_command
from harness.releases.release_binaries import get_binary
from harness.releases.release_cluster import hash_directory


def test_roll_changes_the_shard_count_and_can_be_rolled_back(start_cluster):
    old_binary = get_binary("1.2.4")
    cluster = start_cluster(3, "--binary", old_binary, shard_count=1)
    cluster.create_topic("events", 4)
    lines = [f"{index:04}" for index in range(1000)]
    cluster.produce_lines("events", lines)
    for node_id in cluster.node_ids:
        path = cluster.get_node_directory(node_id) / "node.toml"
        path.write_text(path.read_text().replace("shard_count = 1", "shard_count = 3"))
    for binary in (VRLOG, old_binary):
        cluster.run_dev("roll", "--binary", binary)
        assert cluster.query_admin("node", "status")["shard_count"] == 3
        result = run_command(binary, "consume", "events", "--bootstrap", cluster.bootstrap)
        assert sorted(result.stdout.splitlines()) == lines
    assert "event=disk_id_replaced" not in "".join(map(cluster.read_log, cluster.node_ids))


@pytest.mark.parametrize("version", ["1.2.4", "1.3.0"])
def test_one_of_several_directories_is_refused_unchanged(start_cluster, version):
    cluster = start_cluster(1, data_directories="data/a,data/b")
    cluster.run_dev("stop", 1)
    directory = cluster.get_data_directory(1) / "a"
    expected_hash = hash_directory(directory)
    result = run_command(get_binary(version), "node", "start", "--node-id=1",
                         "--data-directory", directory,
                         "--kafka-listen-address", cluster.get_kafka_address(1),
                         "--peer-listen-address", cluster.get_peer_address(1),
                         "--admin-listen-address", cluster.get_admin_address(1), expected_status=78)
    assert "supported range" in result.stderr
    assert hash_directory(directory) == expected_hash
