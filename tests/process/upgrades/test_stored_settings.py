"""Settings that a data directory or a cluster has fixed are never silently ignored."""

import json
import re

from harness.commands import VRLOG, run_command
from kafka import KafkaAdminClient


def set_setting(cluster, name, value):
    """A value of None removes the setting. Returns the path of node.toml."""
    path = cluster.get_node_directory(1) / "node.toml"
    line = "" if value is None else f"{name} = {json.dumps(value)}\n"
    path.write_text(line + re.sub(rf"(?m)^{name} = .*\n", "", path.read_text()))
    return path


def expect_refusal(path, name):
    for command in (["config"], ["upgrade", "--binary", VRLOG]):
        result = run_command(VRLOG, "node", *command, "--config", path, expected_status=None)
        assert result.returncode != 0 and f"node.toml:1: {name}=" in result.stderr


def test_shard_count_is_applied_and_then_kept(start_cluster):
    cluster = start_cluster(1, shard_count=2, wal_size="4MiB")
    for value in (3, None):
        cluster.run_dev("stop", 1)
        set_setting(cluster, "shard_count", value)
        cluster.run_dev("start", 1)
        assert cluster.query_admin("node", "status")["shard_count"] == 3


def test_formatted_wal_size_is_kept_or_a_change_is_refused(start_cluster):
    name, stored_value, new_value = "wal_size", "4MiB", "8MiB"
    cluster = start_cluster(1, **{name: stored_value})
    expect_refusal(set_setting(cluster, name, new_value), name)
    cluster.run_dev("stop", 1)
    assert f"node.toml:1: {name}=" in cluster.run_dev("start", 1, expected_status=78).stderr

    path = set_setting(cluster, name, None)
    values = json.loads(run_command(VRLOG, "node", "config", "--config", path, "--json").stdout)
    assert values[name] == stored_value
    cluster.run_dev("start", 1)


def test_change_of_consumer_group_partition_count_is_refused(start_cluster):
    name = "consumer_group_partition_count"
    cluster = start_cluster(1, **{name: 2})
    client = KafkaAdminClient(bootstrap_servers=cluster.bootstrap)
    assert client.list_consumer_group_offsets("readers") == {}
    client.close()
    expect_refusal(set_setting(cluster, name, 3), name)
