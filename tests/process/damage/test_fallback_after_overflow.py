"""A node can return to the previous release after its successor has stalled entries."""

import contextlib
import os
import re
import signal
from pathlib import Path

import pytest

from harness.commands import VRLOG, wait_until
from harness.faults import network
from harness.releases.release_binaries import PREVIOUS_RELEASE
from harness.scenarios.stalled_groups import (LARGE_BATCH, SETTINGS, count_uncommitted_entries,
                                              create_assigned_topic, stall_partitions,
                                              wait_for_append)
from harness.scenarios.upgrade_faults import ACCEPTING_CLIENTS, make_faulty_binary
from harness.upgrade import get_linked_binary, start_upgrade, upgrade_node

pytestmark = pytest.mark.bug(477)


def start_old_cluster(start_fault_cluster):
    cluster = start_fault_cluster(5, 1, failure_timeout="2s", binary=PREVIOUS_RELEASE,
                                  **SETTINGS)
    create_assigned_topic(cluster, "local", [[1]])
    return cluster


@contextlib.contextmanager
def stall_entries(cluster):
    """Node 1 gets uncommitted entries as a backup, because it may not lead during a takeover."""
    with stall_partitions(cluster, [[2, 1, 3, 4, 5]] * 12, network.make_links([1, 2], [3, 4, 5])):
        wait_until(lambda: count_uncommitted_entries(cluster, 1) >= 4, "stalled entries")
        yield


def append_and_check_overflow(cluster):
    wait_for_append(cluster, 1, "local", LARGE_BATCH)
    return "event=wal_overflowed" in cluster.read_log(1)


def kill_traced_process(pid):
    """strace would hold back the exit of pid until its delay has elapsed."""
    status = Path(f"/proc/{pid}/status").read_text()
    tracer_pid = int(re.search(r"TracerPid:\s*([1-9]\d*)", status)[1])
    os.kill(pid, signal.SIGKILL)
    with contextlib.suppress(ProcessLookupError):
        os.kill(tracer_pid, signal.SIGKILL)


def test_node_returns_after_its_wal_has_stalled(start_fault_cluster):
    cluster = start_old_cluster(start_fault_cluster)
    predecessor_pid = cluster.get_pid(1)
    # The node serves while the main thread's report to the predecessor is delayed.
    binary = make_faulty_binary(cluster, VRLOG, "sendmsg", ACCEPTING_CLIENTS, "delay_enter=100s")
    upgrade = start_upgrade(cluster, 1, binary, "--catch-up-timeout=100s")
    wait_until(lambda: cluster.get_pid(1) != predecessor_pid, "the successor")
    with stall_entries(cluster):
        wait_until(lambda: append_and_check_overflow(cluster), "an overflow file")
        kill_traced_process(cluster.get_pid(1))
        assert "the node has returned to its previous binary" in upgrade.communicate(timeout=60)[0]
    assert cluster.get_running_binary(1) == get_linked_binary(cluster, 1) == PREVIOUS_RELEASE
    wait_for_append(cluster, 1, "local")


def test_successor_overflows_after_the_takeover(start_fault_cluster):
    cluster = start_old_cluster(start_fault_cluster)
    upgrade_node(cluster, 1, VRLOG)
    with stall_entries(cluster):
        wait_until(lambda: append_and_check_overflow(cluster), "an overflow file")
