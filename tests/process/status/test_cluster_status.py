"""`cluster status` and the lag agree with what clients and the other commands see."""

import os

import pytest

from harness.commands import wait_until


@pytest.mark.bug(2203)
def test_lag_counts_only_retained_records(start_cluster):
    cluster = start_cluster(1)
    cluster.create_topic("events", 1, 1)
    cluster.produce_lines("events", ["value"] * 100)
    cluster.run_client("group", "reset", "billing", "--create", "--topic=events", "--to=10")
    cluster.run_client("partition", "delete-records", "events", 0, "--before", 70)
    assert "30" == cluster.run_client("group", "list").stdout.split()[-1]
    assert wait_until(lambda: cluster.query_admin("top")["groups"], "the lag") == [
        {"group": "billing", "lag": 30}]


def test_node_without_witness_has_a_problem(start_cluster, tmp_path):
    cluster = start_cluster(1)
    assert not cluster.query_admin("cluster", "status")["warnings"]
    cluster.run_dev("kill", 1)
    (directory := tmp_path / "witness").mkdir()
    directory.chmod(0o777)
    cluster.run_dev("start", 1, env=os.environ | {"VRLOG_WITNESS_DIRECTORY": str(directory)})
    [warning] = wait_until(lambda: cluster.query_admin("cluster", "status")["warnings"],
                           "a warning")
    assert "it has no witness" in warning and str(directory) in warning


def test_deletion_names_no_outdated_size(start_cluster):
    cluster = start_cluster(1)
    cluster.create_topic("events", 1, 1)
    cluster.produce_lines("events", ["value"] * 100)
    assert "restores it with its records" in cluster.run_admin("topic", "delete", "events").stdout
