"""Faults of processes and disks. Each is a context manager, and ends when its block does."""

import contextlib
import os
import shutil
import signal
import time
from collections.abc import Iterator
from pathlib import Path

from harness.commands import run_command
from harness.faults.background import repeat_in_background
from harness.faults.cluster import FaultCluster
from harness.reboot import clear_machine_memory


def wait_until_stopped(pid: int) -> None:
    """After SIGSTOP, the other threads run until the main thread is scheduled and stops them."""
    deadline = time.monotonic() + 60
    while Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0] in "RS":
        assert time.monotonic() < deadline, f"{pid=} has not stopped"
        time.sleep(0.001)


def wait_until_threads_stopped(cluster: FaultCluster, node_id: int) -> None:
    """For a paused node whose disks do not hang."""
    for path in Path(f"/proc/{cluster.get_pid(node_id)}/task").iterdir():
        # An io_uring worker can exit meanwhile.
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            wait_until_stopped(int(path.name))


def send_signal(cluster: FaultCluster, node_ids: list[int], signal_number: int) -> None:
    for node_id in node_ids:
        os.kill(cluster.get_pid(node_id), signal_number)
    if signal_number == signal.SIGSTOP:
        for node_id in node_ids:
            wait_until_stopped(cluster.get_pid(node_id))


@contextlib.contextmanager
def kill_nodes(cluster: FaultCluster, node_ids: list[int]) -> Iterator[None]:
    cluster.run_dev("kill", *node_ids)
    yield
    cluster.start_nodes(node_ids)


@contextlib.contextmanager
def stop_nodes(cluster: FaultCluster, node_ids: list[int]) -> Iterator[None]:
    cluster.run_dev("stop", *node_ids)
    yield
    cluster.start_nodes(node_ids)


@contextlib.contextmanager
def pause_nodes(cluster: FaultCluster, node_ids: list[int]) -> Iterator[None]:
    send_signal(cluster, node_ids, signal.SIGSTOP)
    yield
    send_signal(cluster, node_ids, signal.SIGCONT)


def kill_and_remount(cluster: FaultCluster, node_ids: list[int]) -> None:
    cluster.run_dev("kill", *node_ids)
    for node_id in node_ids:
        cluster.disks[node_id].unmount()
        cluster.disks[node_id].mount()


def power_off_nodes(cluster: FaultCluster, node_ids: list[int]) -> None:
    """Unlike SIGKILL, it also discards tmpfs, the page cache and the uncommitted journal."""
    send_signal(cluster, node_ids, signal.SIGSTOP)
    for node_id in node_ids:
        cluster.disks[node_id].shut_down()
    kill_and_remount(cluster, node_ids)
    clear_machine_memory(cluster, node_ids)


@contextlib.contextmanager
def cut_power(cluster: FaultCluster, node_ids: list[int]) -> Iterator[None]:
    power_off_nodes(cluster, node_ids)
    yield
    cluster.start_nodes(node_ids)


@contextlib.contextmanager
def fail_disks(cluster: FaultCluster, node_ids: list[int]) -> Iterator[None]:
    """Every write fails with EIO, so a node that writes must exit by itself."""
    for node_id in node_ids:
        cluster.disks[node_id].shut_down()
    yield
    kill_and_remount(cluster, node_ids)
    cluster.start_nodes(node_ids)


@contextlib.contextmanager
def stall_disks(cluster: FaultCluster, node_ids: list[int]) -> Iterator[None]:
    with contextlib.ExitStack() as stalls:
        for node_id in node_ids:
            stalls.enter_context(cluster.disks[node_id].block_writes())
        yield


@contextlib.contextmanager
def slow_disks(cluster: FaultCluster, node_ids: list[int]) -> Iterator[None]:
    """Writes take up to 0.3 s, which is just below failure_timeout."""
    def stall_briefly() -> None:
        with stall_disks(cluster, node_ids):
            time.sleep(0.3)

    with repeat_in_background(stall_briefly, 0.02):
        yield


@contextlib.contextmanager
def fill_disks(cluster: FaultCluster, node_ids: list[int]) -> Iterator[None]:
    """Another file takes all free blocks at once."""
    paths = [cluster.disks[node_id].mount_point / "filler" for node_id in node_ids]
    for path in paths:
        run_command("fallocate", "--length", shutil.disk_usage(path.parent).total, path,
                    expected_status=1)
    yield
    for path in paths:
        path.unlink()
        run_command("sync", path.parent)
