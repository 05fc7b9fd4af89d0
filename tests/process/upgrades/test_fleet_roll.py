"""`vrlog upgrade start` on real processes. tests/scenarios/fleet_roll_test.cpp has its rules."""

import pytest

from harness.commands import VRLOG, run_command, wait_until
from harness.fleet_roll import (get_release_path, get_roll, install_defective_release,
                                install_release, list_nodes_on, wait_for_roll)
from harness.load import STOCK_TIMEOUTS, Load
from harness.releases.release_binaries import OLDEST_FORMAT, OLDEST_RELEASE
from harness.upgrade import get_linked_binary, upgrade_node


def start_roll(cluster, release, *arguments, **options):
    return cluster.run_admin("upgrade", "start", "--release", release, *arguments, **options)


def test_roll_under_load_and_its_roll_back(start_cluster):
    cluster = start_cluster(4)
    binary = install_release(cluster, "next")
    cluster.create_topic("events", 8)
    with Load(cluster, "events", rate=500, **STOCK_TIMEOUTS) as load:
        result = start_roll(cluster, "next", "--duration=4s", "--wait")
        assert "complete, 4 of 4 nodes" in result.stdout
        assert list_nodes_on(cluster, binary) == cluster.node_ids
        assert all(get_linked_binary(cluster, node_id) == binary for node_id in cluster.node_ids)
        cluster.run_admin("upgrade", "abort", "--roll-back", "--wait")
        assert list_nodes_on(cluster, VRLOG) == cluster.node_ids
        load.finish_and_check()
    # A revert clears the record of the roll, so that release 1.5.0 can read the metadata.
    cluster.run_admin("upgrade", "revert", "--format-version", OLDEST_FORMAT)
    assert get_roll(cluster) is None
    assert "node upgrade" in start_roll(cluster, "next", expected_status=1).stderr
    upgrade_node(cluster, 2, OLDEST_RELEASE)


def test_check_names_the_nodes_that_cannot_run_the_release(start_cluster):
    cluster = start_cluster(3)
    install_release(cluster, "next")
    link = cluster.get_node_directory(2) / "releases"
    link.unlink()
    link.mkdir()
    pids = list(map(cluster.get_pid, cluster.node_ids))
    result = start_roll(cluster, "next", expected_status=1)
    assert "node 2: the release is not installed" in result.stdout
    assert "on node 2." in result.stderr

    (cluster.directory / "releases/1.5.0").symlink_to(OLDEST_RELEASE.parent)
    result = start_roll(cluster, "1.5.0", expected_status=1)
    assert f"[1, {OLDEST_FORMAT}]" in result.stdout and "vrlog node upgrade" in result.stderr
    for name in ("../releases/next", "/usr/bin", "..", ""):
        assert "release_directory" in start_roll(cluster, name, expected_status=1).stderr
    assert list(map(cluster.get_pid, cluster.node_ids)) == pids


def test_roll_survives_a_control_failover_and_takes_up_a_returning_node(start_cluster):
    cluster = start_cluster(5)
    binary = install_release(cluster, "next")
    status = cluster.query_admin("cluster", "status")
    absent_node = max(set(cluster.node_ids) - set(status["control_nodes"]))
    cluster.run_dev("stop", absent_node)
    start_roll(cluster, "next", "--soak=3s")
    assert wait_for_roll(cluster, state="soaking")["remaining_ms"] > 0
    assert "wait for its end" in cluster.run_admin("upgrade", "revert", "--format-version",
                                                   OLDEST_FORMAT, expected_status=1).stderr
    cluster.run_dev("kill", status["control_primary"])
    cluster.run_dev("start", status["control_primary"])
    roll = wait_for_roll(cluster, finished_node_count=4, remaining_ms=None)
    assert roll["down_nodes"] == [absent_node]

    # An orderly restart of an upgraded node is no crash.
    cluster.run_dev("stop", 2)
    cluster.run_dev("start", 2, absent_node)
    wait_for_roll(cluster, state="complete")
    assert list_nodes_on(cluster, binary) == cluster.node_ids


def install_script(cluster, name, command):
    path = get_release_path(cluster, name)
    path.write_text(f'#!/bin/sh\nexec {command} "$@"\n')
    path.chmod(0o755)


def test_release_that_is_a_script_is_started_once(start_cluster):
    cluster = start_cluster(1)
    binary = install_release(cluster, "next")
    install_script(cluster, "script", binary)
    start_roll(cluster, "script")
    wait_for_roll(cluster, state="complete")
    assert list_nodes_on(cluster, binary) == [1]
    assert cluster.read_log(1).count("event=takeover_completed") == 1


def test_release_that_cannot_boot_pauses_and_its_node_returns(start_cluster):
    cluster = start_cluster(3)
    binary = install_release(cluster, "next")
    # The preflight takes no lock.
    install_script(cluster, "failing",
                   f"strace -f -o /dev/null -e trace=flock -e inject=flock:error=EIO {binary}")
    result = start_roll(cluster, "failing", "--wait", expected_status=1)
    assert "failed to boot or catch up" in result.stdout
    wait_until(lambda: cluster.query_admin("upgrade", "status")["blocked_builds"], "the block")
    cluster.run_admin("upgrade", "abort")
    assert "is blocked" in start_roll(cluster, "next", expected_status=1).stdout
    assert list_nodes_on(cluster, VRLOG) == cluster.node_ids


@pytest.mark.parametrize("defect, expected_reason", [
    ("divergent", "state digests"), ("slow", "latency"), ("refusing", "refused batches")])
def test_defective_release_pauses_at_the_canary(start_cluster, defect, expected_reason):
    cluster = start_cluster(3)
    binary = install_defective_release(cluster, defect)
    cluster.create_topic("events", 3)
    with Load(cluster, "events", rate=150) as load:
        load.wait_for_progress(100)
        result = start_roll(cluster, defect, "--soak=16s", "--wait", expected_status=1)
        assert "paused" in result.stdout and expected_reason in result.stdout
        assert len(list_nodes_on(cluster, binary)) == 1
        cluster.run_admin("upgrade", "abort", "--roll-back", "--wait")
        assert list_nodes_on(cluster, VRLOG) == cluster.node_ids
        wait_until(lambda: not cluster.query_admin("upgrade", "status")["is_paused"], "the digests")
        load.finish_and_check()


def test_crashing_release_pauses_at_the_canary(start_cluster):
    cluster = start_cluster(3)
    binary = install_defective_release(cluster, "crashing")
    start_roll(cluster, "crashing", "--duration=6h")
    assert 5.9 * 3600e3 < wait_for_roll(cluster, state="soaking")["remaining_ms"] < 6.1 * 3600e3
    [canary] = list_nodes_on(cluster, binary)
    cluster.create_topic("large", replica_count=1)
    cluster.run_admin("partition", "move", "large", 0, "--nodes", canary)
    run_command(VRLOG, "produce", "large", "--bootstrap", cluster.get_kafka_address(canary),
                "--timeout=2s", input_text="x" * 600_000, expected_status=1)
    cluster.run_dev("start", canary)
    assert f"node {canary} has crashed" in wait_for_roll(cluster, state="paused")["waiting_for"]
    cluster.run_admin("upgrade", "abort", "--roll-back", "--wait")
    assert list_nodes_on(cluster, VRLOG) == cluster.node_ids
