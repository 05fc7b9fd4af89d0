"""`node upgrade` beside a hung disk leaves a node that serves and stops."""

import os
import signal

import pytest

from harness.commands import VRLOG, wait_until
from harness.faults.loop_disk import DISK_SIZE
from harness.scenarios.two_disks import run_two_disk_cluster
from harness.symptoms import check_symptom
from harness.upgrade import start_upgrade

pytestmark = pytest.mark.bug(4004)


@pytest.fixture
def paused_cluster(tmp_path):
    """Yields a cluster that grants no restart permit, and the disk of node 1 without a replica."""
    with run_two_disk_cluster(tmp_path, DISK_SIZE, disk_failure_timeout="4s") as (cluster, disks):
        control_replica, = cluster.list_replicas(1, "__control")
        idle_disk, = (disk for disk in disks
                      if str(disk.mount_point) != control_replica["data_directory"])
        cluster.run_admin("upgrade", "pause")
        yield cluster, idle_disk


def wait_for_preflight(cluster):
    wait_until(lambda: "waiting for a restart permit" in cluster.read_log(1), "the preflight")


def test_upgrade_omits_disk_that_hangs_after_preflight(paused_cluster):
    cluster, idle_disk = paused_cluster
    process_id = cluster.get_pid(1)
    command = start_upgrade(cluster, 1, VRLOG)
    wait_for_preflight(cluster)
    with idle_disk.block_writes():
        cluster.run_admin("upgrade", "resume")
        output, _ = command.communicate(timeout=90)
        assert command.returncode == 0, output
        cluster.wait_until_recovered()
    assert cluster.get_pid(1) != process_id


def test_node_stops_after_cancelled_upgrade(paused_cluster):
    cluster, idle_disk = paused_cluster
    with idle_disk.block_writes():
        command = start_upgrade(cluster, 1, VRLOG)
        wait_for_preflight(cluster)
        command.kill()
        command.communicate()
        os.kill(cluster.get_pid(1), signal.SIGTERM)
        wait_until(lambda: "event=process_draining" in cluster.read_log(1), "the drain")


@pytest.mark.known_bug(4004)
def test_node_serves_after_failed_upgrade(paused_cluster):
    """The command and the old process report the failure, but no process takes over."""
    cluster, idle_disk = paused_cluster
    process_id = cluster.get_pid(1)
    with idle_disk.block_writes():
        command = start_upgrade(cluster, 1, VRLOG, "--catch-up-timeout=1ms")
        wait_for_preflight(cluster)
        cluster.run_admin("upgrade", "resume")
        output, _ = command.communicate(timeout=120)
        assert command.returncode == 1 and "after SIGKILL" in output, output
        wait_until(lambda: not os.path.exists(f"/proc/{process_id}/exe"), "the exit")
        result = cluster.run_admin("node", "status", "--timeout=2s", node_id=1,
                                   expected_status=None)
        with check_symptom():
            assert result.returncode == 0
