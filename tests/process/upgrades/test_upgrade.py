"""`vrlog node upgrade` and signals, when no process fails."""

import os
import resource
import shutil
import signal
import socket
import subprocess
import sys
from pathlib import Path

import pytest

from harness.commands import VRLOG, VRLOG_BENCH, run_command, wait_until
from harness.load import STOCK_TIMEOUTS, Load
from harness.upgrade import get_linked_binary, start_upgrade, upgrade_node


@pytest.mark.parametrize("load_flags", [
    pytest.param(STOCK_TIMEOUTS, id="native"),
    pytest.param({"binary": VRLOG_BENCH.with_name("vrlog-bench-rdkafka")}, id="librdkafka"),
])
def test_roll_and_rollback_cause_no_client_error(cluster, second_binary, load_flags):
    cluster.create_topic("events", partition_count=6)
    with Load(cluster, "events", **load_flags) as load:
        for binary in (second_binary, VRLOG):
            cluster.run_dev("roll", "--binary", binary)
            for node_id in cluster.node_ids:
                assert cluster.get_running_binary(node_id) == binary
                assert get_linked_binary(cluster, node_id) == binary
        total = load.finish_and_check()["total"]
    assert (total["error_count"], total["retry_count"]) == (0, 0), total["errors"]


def test_paced_roll_replays_the_wal_and_returns_every_primary(cluster, second_binary):
    # A shard with this many replicas takes no final checkpoints.
    cluster.create_topic("events", partition_count=1000)
    with Load(cluster, "events", rate=500, **STOCK_TIMEOUTS) as load:
        load.wait_for_progress()
        cluster.run_dev("roll", "--binary", second_binary)
        wait_until(lambda: all(partition["leader"] == partition["replicas"][0]
                               for partition in cluster.list_partitions("events")),
                   "the primaries to return")
        total = load.finish_and_check()["total"]
    assert (total["error_count"], total["retry_count"]) == (0, 0), total["errors"]


def test_single_node_keeps_its_clients(start_cluster, second_binary):
    cluster = start_cluster(1)
    cluster.create_topic("events", partition_count=2, replica_count=1)
    with Load(cluster, "events", **STOCK_TIMEOUTS) as load:
        upgrade_node(cluster, 1, second_binary)
        load.wait_for_progress()
        total = load.finish_and_check()["total"]
    assert total["error_count"] == 0, total["errors"]


def test_descriptor_table_does_not_grow_under_clients(shared_cluster):
    """Each growth would stall the shards, also while a successor receives the client sockets."""
    status = Path(f"/proc/{shared_cluster.get_pid(1)}/status").read_text()
    table_size = int(status.partition("FDSize:")[2].split()[0])
    assert table_size >= min(100_000, resource.getrlimit(resource.RLIMIT_NOFILE)[1])


def test_failed_preflight_leaves_node_running(cluster, second_binary):
    pid = cluster.get_pid(1)
    result = upgrade_node(cluster, 1, shutil.which("true"), expected_status=1)
    assert "exited with status 0" in result.stderr
    assert "No such file" in upgrade_node(cluster, 1, "missing", expected_status=1).stderr

    # Stands for a release that lacks a setting which the node uses.
    other_release = cluster.directory / "other-release"
    other_release.write_text(f'#!/bin/sh\nexec {second_binary} node start --config "$4.newer"\n')
    other_release.chmod(0o755)
    config = cluster.get_node_directory(1) / "node.toml"
    config.with_suffix(".toml.newer").write_text(config.read_text() + "newer_setting = 1\n")
    assert "newer_setting" in upgrade_node(cluster, 1, other_release, expected_status=1).stderr

    assert cluster.get_pid(1) == pid
    assert cluster.get_running_binary(1) == get_linked_binary(cluster, 1) == VRLOG


def test_stopped_node_boots_chosen_binary(cluster, second_binary):
    cluster.run_dev("kill", 1, 2)
    upgrade_node(cluster, 1, second_binary)
    cluster.run_dev("start", 1)
    assert cluster.get_running_binary(1) == second_binary


def test_node_without_any_quorum_needs_no_permit(cluster, second_binary):
    cluster.create_topic("events")
    cluster.produce_lines("events", ["kept"])
    cluster.run_dev("kill", 1, 2)
    upgrade_node(cluster, 3, second_binary)
    assert cluster.get_running_binary(3) == second_binary
    cluster.run_dev("start", 1, 2)
    cluster.wait_until_healthy()
    assert cluster.consume_lines("events") == ["kept"]


def test_upgrade_waits_for_permit_until_cancelled_aborted_or_granted(cluster, second_binary):
    def wait_for_waiting_count(expected_count):
        wait_until(lambda: len(cluster.query_admin("upgrade", "status")["waiting_nodes"])
                   == expected_count, f"{expected_count} waiting nodes")

    cluster.run_admin("upgrade", "pause")
    cancelled = start_upgrade(cluster, 1, second_binary)
    wait_for_waiting_count(1)
    cancelled.terminate()
    cancelled.communicate()
    wait_for_waiting_count(0)

    aborted = start_upgrade(cluster, 1, second_binary)
    wait_for_waiting_count(1)
    cluster.run_admin("upgrade", "abort")
    assert "abort" in aborted.communicate(timeout=60)[0]
    assert aborted.returncode == 1

    cluster.run_dev("kill", 3)
    cluster.run_admin("upgrade", "resume")
    granted = start_upgrade(cluster, 1, second_binary)
    wait_for_waiting_count(1)
    assert cluster.get_running_binary(1) == VRLOG
    cluster.run_dev("start", 3)
    output, _ = granted.communicate(timeout=120)
    assert granted.returncode == 0, output
    assert cluster.get_running_binary(1) == second_binary


def test_other_user_is_refused(shared_cluster):
    status = shared_cluster.get_data_directory(1).stat()
    script = ("import socket; client = socket.socket(socket.AF_UNIX); "
              f"client.connect('\\0vrlog-upgrade-{status.st_dev}-{status.st_ino}'); "
              "print(client.makefile('rb').read())")
    reply = run_command(sys.executable, "-c", script, user="nobody", cwd="/").stdout
    assert "only root and the node" in reply


def test_supervisor_follows_main_pid(start_cluster, second_binary):
    cluster = start_cluster(1)
    cluster.run_dev("stop", 1)
    directory = cluster.get_node_directory(1)
    command = [VRLOG, "node", "start", "--config", directory / "node.toml"]
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as supervisor:
        supervisor.bind("")
        supervisor.settimeout(60)
        name = "@" + supervisor.getsockname()[1:].decode()
        predecessor = subprocess.Popen(command, env={**os.environ, "NOTIFY_SOCKET": name})
        assert supervisor.recv(100) == b"READY=1"
        run_command(*command, expected_status=78)
        assert cluster.get_pid(1) == predecessor.pid

        upgrade_node(cluster, 1, second_binary)
        assert supervisor.recv(100).decode() == f"MAINPID={cluster.get_pid(1)}"
        assert predecessor.wait(timeout=60) == 0

        os.kill(cluster.get_pid(1), signal.SIGTERM)
        assert supervisor.recv(100) == b"STOPPING=1"
    wait_until(lambda: not (directory / "pid").exists(), "the removal of the pid file")
