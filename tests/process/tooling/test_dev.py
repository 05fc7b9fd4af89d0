"""`vrlog dev` and the commands that act on nodes."""

import json
import os
import signal
import subprocess

import tomllib

from harness.commands import VRLOG, run_command, wait_until


def test_up_assigns_ports_racks_and_files(start_cluster):
    cluster = start_cluster(4)
    status = cluster.query_admin("cluster", "status")
    assert status["is_healthy"] and status["is_restart_safe"]
    assert [node["rack"] for node in status["nodes"]] == ["rack-0", "rack-1", "rack-2", "rack-0"]
    for node_id, node in enumerate(status["nodes"], 1):
        assert node["kafka_address"] == cluster.get_kafka_address(node_id)
        assert node["peer_address"] == cluster.get_peer_address(node_id)
        assert node["admin_address"] == cluster.get_admin_address(node_id)
        config = tomllib.loads((cluster.get_node_directory(node_id) / "node.toml").read_text())
        assert config["node_id"] == node_id
        assert cluster.get_running_binary(node_id) == VRLOG.resolve()
        cluster.run_admin("cluster", "init", node_id=node_id, expected_status=1)


def test_down_keeps_data_and_up_adds_nodes(start_cluster):
    cluster = start_cluster(1)
    cluster.create_topic("events", replica_count=1)
    cluster.produce_lines("events", ["a", "b"])
    cluster.run_dev("down")
    cluster.run_admin("cluster", "status", expected_status=1)

    cluster.run_dev("up", "--nodes", 3)
    assert cluster.query_admin("cluster", "status")["live_node_count"] == 3
    assert cluster.consume_lines("events") == ["a", "b"]


def test_invalid_options_change_nothing(cluster, tmp_path):
    process_ids = list(map(cluster.get_pid, cluster.node_ids))
    assert "cannot change" in cluster.run_dev("up", "--secure", expected_status=1).stderr
    assert "has no node 9" in cluster.run_dev("kill", 1, 9, expected_status=1).stderr
    cluster.run_dev("roll", "--binary", "/bin/true", expected_status=1)
    assert "decommission" in cluster.run_dev("up", "--nodes=2", expected_status=1).stderr
    assert "new nodes only" in cluster.run_dev("up", "--racks=2", expected_status=1).stderr
    assert "dev roll" in cluster.run_dev("start", "--binary=/bin/true", 1).stderr
    cluster.run_dev("up")
    assert list(map(cluster.get_pid, cluster.node_ids)) == process_ids

    result = run_command(VRLOG, "dev", "up", "--dir", tmp_path / "new", "--set=wal=1MiB",
                         "--base-port", cluster.base_port + 50, expected_status=1)
    assert "no setting" in result.stderr and not (tmp_path / "new").exists()


def test_start_needs_no_quorum_and_stop_accepts_stopped_nodes(cluster):
    cluster.run_dev("stop", 1)
    cluster.run_dev("kill", 1, 2, 3)
    cluster.run_dev("stop", 1, 2)
    cluster.run_dev("start", 2)
    assert not cluster.query_admin("node", "status")["is_ready"]


def test_start_uses_the_binary_that_each_node_last_booted(cluster, second_binary):
    config_path = cluster.get_node_directory(1) / "node.toml"
    run_command(VRLOG, "node", "upgrade", "--config", config_path, "--binary", second_binary)
    cluster.run_dev("kill", 2)
    cluster.run_dev("roll", "--binary", second_binary, 2)
    cluster.run_dev("kill", 1, 2, 3)
    cluster.run_dev("start", 1, 2, 3)
    expected = [second_binary, second_binary, VRLOG.resolve()]
    assert list(map(cluster.get_running_binary, cluster.node_ids)) == expected


def test_start_prints_a_refusal_and_starts_the_other_nodes(cluster):
    cluster.run_dev("kill", 1, 2)
    data_directory = cluster.get_data_directory(1)
    unmounted_directory = data_directory.rename(data_directory.with_name("unmounted"))
    assert str(data_directory) in cluster.run_dev("start", 1, 2, expected_status=78).stderr
    assert cluster.query_admin("node", "status", node_id=2)["node_id"] == 2
    unmounted_directory.rename(data_directory)
    cluster.run_dev("up")


def test_admin_commands_use_any_address_that_answers(cluster):
    cluster.run_dev("kill", 1)
    os.kill(cluster.get_pid(2), signal.SIGSTOP)
    assert cluster.query_admin("node", "status")["node_id"] == 3


def test_admin_commands_skip_a_node_that_has_joined_no_cluster(cluster, base_port, tmp_path):
    flags = [f"--{name}-listen-address=127.0.0.1:{port}"
             for port, name in enumerate(("admin", "kafka", "peer"), base_port)]
    (tmp_path / "empty").mkdir()
    command = [VRLOG, "node", "start", "--node-id=9", "--data-directory=empty", "--pid-file=pid",
               "--profile=small", *flags]
    with subprocess.Popen(command, cwd=tmp_path) as process:
        try:
            wait_until((tmp_path / "pid").exists, "the node to listen")
            status = [VRLOG, "cluster", "status", "--admin"]
            address = f"127.0.0.1:{base_port}"
            assert "not joined" in run_command(*status, address, expected_status=1).stderr
            assert "3 of 3 up" in run_command(*status, f"{address},{cluster.admin}").stdout
        finally:
            process.terminate()
    assert process.returncode == 0


def test_status_says_why_a_restart_is_unsafe(cluster):
    cluster.create_topic("events", 200)
    cluster.run_dev("up")
    assert "Safe to restart the next node: yes" in cluster.run_admin("cluster", "status").stdout
    cluster.run_dev("kill", 3)
    wait_until(lambda: "node 3 is down" in cluster.run_admin("cluster", "status").stdout, "status")
    lines = cluster.run_admin("cluster", "status").stdout.splitlines()
    assert lines[1] == "Safe to restart the next node: NO"
    assert len(lines) <= 40


def test_drain_moves_primaries_and_excludes_a_second_drain(cluster):
    cluster.create_topic("events", 6)
    cluster.run_admin("node", "drain", 2)
    replicas = cluster.query_admin("node", "status", node_id=2)["replicas"]
    assert len(replicas) == 7 and all(replica["role"] != "primary" for replica in replicas)
    cluster.run_admin("node", "drain", 3, "--timeout=1s", expected_status=1)
    cluster.run_admin("node", "undrain", 2)
    cluster.run_admin("node", "drain", 3)


def test_move_rebalance_and_decommission_keep_all_records(cluster):
    cluster.create_topic("events", 6)
    lines = [f"{index}:value" for index in range(1000)]
    cluster.produce_lines("events", lines, "--key-separator=:")
    cluster.run_dev("up", "--nodes", 4)

    cluster.run_admin("partition", "move", "events", 0, "--from", 1, "--to", 4)
    assert cluster.list_members("events")[0] == [2, 3, 4]
    assert cluster.query_admin("rebalance", "plan")["move_count"] > 0
    cluster.run_admin("rebalance", "start", "--rate=10MiB", "--wait")
    assert "Pending moves: 0" in cluster.run_admin("rebalance", "status").stdout
    assert not cluster.query_admin("rebalance", "pause")["is_running"]
    cluster.run_admin("node", "decommission", 4)

    assert cluster.list_members("events") == [[1, 2, 3]] * 6
    assert sorted(cluster.consume_lines("events", "--key-separator=:")) == sorted(lines)


def test_storage_commands_change_no_byte(cluster):
    def read_files():
        return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}

    cluster.create_topic("events", 2)
    cluster.run_dev("up")
    cluster.run_dev("kill", 2)
    directory = cluster.get_data_directory(2)
    initial_files = read_files()
    report = json.loads(run_command(VRLOG, "storage", "check", directory, "--json").stdout)
    assert (report["node_id"], report["replica_count"]) == (2, 3)
    assert "can open" in run_command(VRLOG, "storage", "check", directory).stdout
    assert len(json.loads(run_command(VRLOG, "storage", "dump", directory).stdout)["shards"]) == 2
    assert read_files() == initial_files
    run_command(VRLOG, "storage", "check", directory / "missing", expected_status=78)
    for command in ("check", "dump"):
        result = run_command(VRLOG, "storage", command, directory.parent, expected_status=1)
        assert "holds no node's data" in result.stderr
