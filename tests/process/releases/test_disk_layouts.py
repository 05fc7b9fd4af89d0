"""A shard count that a roll has changed survives the rollback."""

from harness.commands import VRLOG, run_command
from harness.releases.release_binaries import PREVIOUS_RELEASE


def test_roll_changes_the_shard_count_and_can_be_rolled_back(start_cluster):
    cluster = start_cluster(3, "--binary", PREVIOUS_RELEASE, shard_count=1)
    cluster.create_topic("events", 4)
    lines = [f"{index:04}" for index in range(1000)]
    cluster.produce_lines("events", lines)
    for node_id in cluster.node_ids:
        path = cluster.get_node_directory(node_id) / "node.toml"
        path.write_text(path.read_text().replace("shard_count = 1", "shard_count = 3"))
    for binary in (VRLOG, PREVIOUS_RELEASE):
        cluster.run_dev("roll", "--binary", binary)
        assert cluster.query_admin("node", "status")["shard_count"] == 3
        result = run_command(binary, "consume", "events", "--bootstrap", cluster.bootstrap)
        assert sorted(result.stdout.splitlines()) == lines
    assert "event=disk_id_replaced" not in "".join(map(cluster.read_log, cluster.node_ids))
