"""Nodes that lack descriptors, threads, ports, permissions or a working log output."""

import contextlib
import fcntl
import os
import re
import resource
import shutil
import socket
import subprocess
import tempfile
from pathlib import Path

import pytest

from harness.commands import VRLOG, run_command, wait_until
from harness.faults import namespaces, node_faults
from harness.faults.background import repeat_in_background
from harness.faults.cluster import run_cluster
from harness.faults.loop_disk import LoopDisk
from harness.faults.problems import wait_for_outage, wait_for_warning
from harness.faults.produce_connection import ProduceConnection


def open_idle_connections(cleanup, port, count):
    for _ in range(count):
        cleanup.enter_context(socket.create_connection(("127.0.0.1", port), 60))


def append_segments(connection):
    for _ in range(20):
        connection.send_record(b"", bytes(500_000))
        assert connection.read_result()[0] == 0


def test_idle_connections_leave_descriptors_for_files_and_operators(start_fault_cluster):
    cluster = start_fault_cluster(1, 1, 1)
    resource.prlimit(cluster.get_pid(1), resource.RLIMIT_NOFILE, (256, 256))
    with ProduceConnection(cluster, 1) as connection, contextlib.ExitStack() as cleanup:
        append_segments(connection)
        for port_index in (0, 2):
            open_idle_connections(cleanup, cluster.get_kafka_port(1) + port_index, 250)
        append_segments(connection)
        wait_for_outage(cluster, 1, "RLIMIT_NOFILE=256")
        open_idle_connections(cleanup, cluster.get_kafka_port(1) + 1, 250)
        append_segments(connection)
    cluster.wait_until_recovered()


def test_node_waits_while_no_file_can_be_opened(start_fault_cluster):
    cluster = start_fault_cluster(partition_count=1)
    limits = resource.prlimit(cluster.get_pid(3), resource.RLIMIT_NOFILE)
    cluster.run_admin("node", "drain", 3)
    resource.prlimit(cluster.get_pid(3), resource.RLIMIT_NOFILE, (8, limits[1]))
    cluster.produce_lines("events", ["a" * 1000] * 4000)
    assert not wait_for_warning(cluster, 3, "RLIMIT_NOFILE")["is_healthy"]
    resource.prlimit(cluster.get_pid(3), resource.RLIMIT_NOFILE, limits)
    cluster.wait_until_recovered()
    cluster.verify_replicas()


def test_connection_limit_is_reported_at_format_6(start_fault_cluster):
    cluster = start_fault_cluster(1, 1, 1, max_connection_count=5)
    cluster.run_admin("upgrade", "revert", "--format-version", 6)
    with contextlib.ExitStack() as cleanup:
        open_idle_connections(cleanup, cluster.get_kafka_port(1), 20)
        wait_for_outage(cluster, 1, "max_connection_count")
    cluster.wait_until_recovered()


def test_lack_of_local_ports_is_reported(start_fault_cluster):
    cluster = start_fault_cluster(has_private_network=True)
    assert namespaces.has_private_network()
    Path("/proc/sys/net/ipv4/ip_local_port_range").write_text("61000 61399")
    cluster.run_dev("stop", 3)
    address = ("127.0.0.1", cluster.get_kafka_port(3) + 1)
    # Ports are assigned for each destination, so the other connections still get one.
    with socket.create_server(address, backlog=1000), contextlib.ExitStack() as cleanup:
        def use_all_ports():
            with contextlib.suppress(OSError):
                open_idle_connections(cleanup, address[1], 400)

        with repeat_in_background(use_all_ports, 0.01):
            assert not wait_for_warning(cluster, 1, "ip_local_port_range")["is_healthy"]
    cluster.start_node(3)
    cluster.wait_until_recovered()


@pytest.mark.parametrize("option, name", [("--nofile=40", "RLIMIT_NOFILE=40"),
                                          ("--fsize=4096", "RLIMIT_FSIZE=4096")])
def test_limit_that_allows_no_boot_is_refused(tmp_path, base_port, option, name):
    listeners = (f"--{listener}-listen-address=127.0.0.1:{port}"
                 for port, listener in enumerate(("kafka", "peer", "admin"), base_port))
    result = run_command("prlimit", option, VRLOG, "node", "start", "--node-id=1", *listeners,
                         "--data-directory", tmp_path, expected_status=78, timeout=60)
    assert name in result.stderr and not any(tmp_path.iterdir())


@pytest.mark.parametrize("cause", ["the reader is blocked", "No space left", "Broken pipe"])
def test_node_serves_while_its_log_accepts_nothing(start_fault_cluster, cause):
    cluster = start_fault_cluster(1, 1, 1)
    cluster.run_dev("stop", 1)
    read_end, write_end = os.pipe()
    with open(read_end) as reader, open(write_end, "w") as pipe, open("/dev/full", "w") as full:
        os.write(write_end, bytes(fcntl.fcntl(pipe, fcntl.F_GETPIPE_SZ)))
        if cause == "Broken pipe":
            reader.close()
        command = [VRLOG, "node", "start", "--config", cluster.get_node_directory(1) / "node.toml"]
        with subprocess.Popen(command, stderr=full if cause == "No space left" else pipe) as node:
            try:
                cluster.produce_lines("events", ["a"])
                wait_for_warning(cluster, 1, cause)
                node.terminate()
                assert node.wait(60) == 0
            finally:
                node.kill()


def test_node_serves_while_the_file_system_of_its_log_is_stalled(start_fault_cluster, tmp_path):
    disk = LoopDisk(tmp_path / "log", 16 << 20)
    log_path = disk.mount_point / "node.log"
    cluster = start_fault_cluster(1, 1, 1)
    cluster.run_dev("stop", 1)
    command = [VRLOG, "node", "start", "--config", cluster.get_node_directory(1) / "node.toml"]
    with contextlib.ExitStack() as cleanup:
        disk.mount()
        cleanup.callback(disk.unmount)
        with log_path.open("w") as log:
            node = cleanup.enter_context(subprocess.Popen(command, stderr=log))
        cleanup.callback(node.kill)
        cluster.produce_lines("events", ["a"])
        with disk.block_writes():
            cluster.create_topic("logged", replica_count=1)
            cluster.produce_lines("logged", ["b"])
            wait_for_warning(cluster, 1, "file system is stalled")
        wait_until(lambda: "logged" in log_path.read_text(), "the delayed lines")


@pytest.fixture
def cluster_with_user():
    """A cluster whose stopped node 3 belongs to an unprivileged user."""
    with tempfile.TemporaryDirectory() as directory:
        os.chmod(directory, 0o755)
        binary = Path(shutil.copy(VRLOG, directory))
        with run_cluster(Path(directory) / "cluster", binary=binary) as cluster:
            cluster.directory.chmod(0o755)
            cluster.create_topic("events", 30)
            cluster.produce_lines("events", [f"{index}:a" for index in range(300)],
                                  "--key-separator=:")
            cluster.run_dev("stop", 3)
            run_command("chown", "-R", get_user_id(cluster), cluster.get_node_directory(3))
            yield cluster
    shutil.rmtree(f"/dev/shm/vrlog-{get_user_id(cluster)}", ignore_errors=True)


def get_user_id(cluster):
    """Returns a user that has no other process."""
    return 20_000 + cluster.base_port


def start_as_user(cluster, *limits, **options):
    user_id = get_user_id(cluster)
    return run_command("prlimit", *limits, cluster.directory.parent / "vrlog", "dev", "start", 3,
                       "--dir", cluster.directory, user=user_id, group=user_id, cwd="/", **options)


def test_file_of_another_user_is_refused_and_not_taken_for_damage(cluster_with_user):
    cluster = cluster_with_user
    for pattern in ("*/*/checkpoint-*", "*/*/segments/*.segment", "*/*/segments", "metadata.frame",
                    "*/records-1", "*/wal", "node-2"):
        path = next(cluster.get_data_directory(3).glob(pattern))
        os.chown(path, 0, 0)
        assert f"{path}: Permission denied" in start_as_user(cluster, expected_status=78).stderr
        os.chown(path, get_user_id(cluster), 0)
    start_as_user(cluster)
    cluster.wait_until_recovered()
    assert "lost its checkpoint" not in cluster.read_log(3)


def test_node_serves_with_the_fewest_threads_that_let_it_boot(cluster_with_user):
    cluster = cluster_with_user
    assert "RLIMIT_NPROC" in start_as_user(cluster, "--nproc=8", expected_status=1).stderr
    assert any(start_as_user(cluster, f"--nproc={limit}", expected_status=None).returncode == 0
               for limit in range(2, 50))
    cluster.wait_until_recovered()
    cluster.create_topic("other", 50)
    wait_for_warning(cluster, 3, "RLIMIT_NPROC")
    with node_faults.stop_nodes(cluster, [2]):
        cluster.produce_lines("events", ["a" * 1000] * 4000)
    cluster.wait_until_recovered()


def test_node_serves_without_locked_memory(cluster_with_user):
    cluster = cluster_with_user
    start_as_user(cluster, "--memlock=0")
    cluster.wait_until_recovered()
    with node_faults.stop_nodes(cluster, [2]):
        cluster.produce_lines("events", ["a"])
    # Only some kernel versions count the queues of io_uring as locked memory.
    if re.search("writer_threads_selected.*memory", cluster.read_log(3)):
        wait_for_warning(cluster, 3, "RLIMIT_MEMLOCK")
