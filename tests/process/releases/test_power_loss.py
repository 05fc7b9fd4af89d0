"""All nodes die during one torn write. The simulator also drops unsynced writes."""

import itertools
import subprocess
from pathlib import Path

import pytest

from harness.commands import VRLOG, wait_until
from harness.preload import preload_library
from harness.releases.release_binaries import PREVIOUS_FORMAT, PREVIOUS_RELEASE


@pytest.fixture
def trigger_path(tmp_path, monkeypatch):
    """Preloads tear_write.c into every later process."""
    preload_library(Path(__file__).with_name("tear_write.c"), tmp_path, monkeypatch)
    monkeypatch.setenv("TEAR_TRIGGER", str(tmp_path / "trigger"))
    return tmp_path / "trigger"


def arm_trigger(trigger_path, cluster, node_id, pattern, write_count):
    pids = " ".join(str(cluster.get_pid(node)) for node in cluster.node_ids)
    trigger_path.write_text(f"*/node-{node_id}/data/{pattern} {write_count} {pids}")


def run_until_power_loss(trigger_path, cluster, *arguments):
    """Returns whether the power was cut before the command ended."""
    with subprocess.Popen([VRLOG, *arguments, "--admin", cluster.admin]) as process:
        try:
            wait_until(lambda: process.poll() is not None or not trigger_path.exists(),
                       "the command or the power cut")
        finally:
            process.kill()
    try:
        trigger_path.unlink()
    except FileNotFoundError:
        return True
    assert process.returncode == 0
    return False


def restart_nodes(cluster):
    cluster.run_dev("kill", *cluster.node_ids)
    cluster.start_nodes(*cluster.node_ids)


# Each update of a shard's records goes to four files, and is torn in one of them.
@pytest.mark.parametrize("node_id, pattern, first_write, stride", [
    (1, "node-?", 1, 1), (2, "*metadata*", 1, 1), (3, "*/checkpoint*", 1, 1),
    *((1 + index % 3, f"*/records-{index}", 1 + index, 4) for index in range(4))])
@pytest.mark.parametrize("old_version", [1, PREVIOUS_FORMAT])
def test_each_write_of_finalize_and_revert(trigger_path, start_release, node_id, pattern,
                                           first_write, stride, old_version):
    cluster = start_release(PREVIOUS_RELEASE, format_version=old_version, shard_count=1)
    cluster.roll_nodes(VRLOG)
    for write_count in itertools.count(first_write, stride):
        cut_count = 0
        for command, version in (("finalize", old_version + 1), ("revert", old_version)):
            option = f"--format-version={version}"
            arm_trigger(trigger_path, cluster, node_id, pattern, write_count)
            if run_until_power_loss(trigger_path, cluster, "upgrade", command, option):
                cut_count += 1
                restart_nodes(cluster)
            cluster.change_format(command, version, option)
        if cut_count == 0:
            break
    assert write_count > first_write, f"no write matches pattern={pattern}"
    cluster.roll_nodes(PREVIOUS_RELEASE)
    cluster.finish_and_verify()


def test_cold_start_of_three_builds_after_torn_writes(trigger_path, start_release, second_binary):
    cluster = start_release(PREVIOUS_RELEASE, wal_write_method="threads")
    cluster.roll_nodes(VRLOG, 2)
    cluster.roll_nodes(second_binary, 3)
    for node_id in cluster.node_ids:
        arm_trigger(trigger_path, cluster, node_id, "*/wal", 20)
        wait_until(lambda: not trigger_path.exists(), "the power cut")
        restart_nodes(cluster)
    assert len(cluster.get_upgrade_status()["builds"]) == 3
    cluster.finish_and_verify()
