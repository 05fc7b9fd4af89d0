"""Nodes with several disks, and changes of shard_count, under load from stock clients."""

import contextlib
import json
import shutil

import pytest

from harness.admin_http import send_request
from harness.commands import VRLOG, run_command, wait_until
from harness.faults.loop_disk import DISK_SIZE, LoopDisk
from harness.faults.problems import wait_for_warning
from harness.faults.workload import Workload
from harness.scenarios.volumes import (get_config_path, list_directories, replace_setting,
                                       set_directories)
from harness.upgrade import upgrade_node

DIRECTORIES = "data/a,data/b"


@pytest.fixture
def make_disk(tmp_path):
    """Precede start_fault_cluster with it, so that the nodes end before the disks are unmounted."""
    def make(name):
        disk = LoopDisk(tmp_path / name, DISK_SIZE)
        cleanup.callback(disk.image_path.unlink)
        cleanup.callback(disk.unmount)
        disk.mount()
        return disk

    with contextlib.ExitStack() as cleanup:
        yield make


@pytest.fixture
def cluster(make_disk, start_fault_cluster):
    """Node 1 has the loop disks 0 and 1, and the other nodes have one directory."""
    cluster = start_fault_cluster(disk_failure_timeout="5s")
    cluster.disks = {index: make_disk(f"disk-{index}") for index in range(2)}
    cluster.run_dev("kill", 1)
    set_directories(cluster, [disk.mount_point for disk in cluster.disks.values()])
    cluster.start_node(1)
    wait_until(lambda: len(list_directories(cluster, "events")) == 6, "new replicas")
    cluster.wait_until_recovered()
    assert len(set(list_directories(cluster, "events"))) == 2
    return cluster


def add_disk(cluster, path, **options):
    return run_command(VRLOG, "node", "add-disk", path, "--config", get_config_path(cluster),
                       **options)


def get_disk(cluster, path):
    return next(disk for disk in cluster.call_node(1, "node.status")["disks"]
                if disk["data_directory"] == str(path))


def wait_for_refill(cluster, failed_path):
    wait_for_warning(cluster, 1, f'"{failed_path}" has failed')
    wait_until(lambda: len(list_directories(cluster, "events")) == 6, "new replicas")
    cluster.wait_until_recovered()
    assert str(failed_path) not in list_directories(cluster, "events")


def test_failed_disks_are_replaced_or_return_while_the_node_serves(make_disk, cluster):
    first, second = cluster.disks.values()
    with Workload(cluster) as workload:
        process_id = cluster.get_pid(1)
        first.shut_down()
        wait_for_refill(cluster, first.mount_point)
        assert cluster.get_pid(1) == process_id
        assert f'vrlog_disk_failed{{data_directory="{first.mount_point}"}} 1' in str(
            send_request(cluster.get_admin_address(1), "GET", "/metrics")[1])
        workload.wait_for_progress()
        first.unmount()

        third = make_disk("disk-2")
        set_directories(cluster, [third.mount_point, second.mount_point])
        add_disk(cluster, third.mount_point)
        cluster.wait_until_recovered()
        second.shut_down()
        wait_for_refill(cluster, second.mount_point)

        second.unmount()
        second.mount()
        add_disk(cluster, second.mount_point)
        assert get_disk(cluster, second.mount_point)["state"] == "ok"
        assert cluster.read_log(1).count("is_archived=false") >= 6


def test_hung_disk_costs_only_its_own_replicas(cluster):
    disk = cluster.disks[0]
    with Workload(cluster) as workload, disk.block_writes():
        wait_for_refill(cluster, disk.mount_point)
        assert "disk_failure_timeout" in get_disk(cluster, disk.mount_point)["failure"]
        cluster.run_dev("kill", 2)
        workload.wait_for_progress()
        cluster.start_node(2)


def test_full_disk_costs_only_its_own_replicas(cluster):
    full_path, free_path = (disk.mount_point for disk in cluster.disks.values())
    run_command("fallocate", "--length", shutil.disk_usage(full_path).free - (1 << 20),
                full_path / "filler")
    wait_for_warning(cluster, 1, f'"{full_path}" is full')
    cluster.create_topic("other", 4)
    wait_until(lambda: list_directories(cluster, "other") == [str(free_path)] * 4, "new replicas")
    cluster.run_dev("kill", 2)
    cluster.produce_lines("other", ["line"])
    assert cluster.consume_lines("other") == ["line"]


def test_replicas_leave_a_full_disk_without_a_refill(cluster):
    full_path, free_path = (disk.mount_point for disk in cluster.disks.values())
    epochs = sorted(replica["membership_epoch"] for replica in cluster.list_replicas(1, "events"))
    with Workload(cluster):
        run_command("fallocate", "--length", shutil.disk_usage(full_path).free - (1 << 20),
                    full_path / "filler")
        wait_until(lambda: list_directories(cluster, "events") == [str(free_path)] * 6, "the moves")
        (full_path / "filler").unlink()
    assert epochs == sorted(replica["membership_epoch"]
                            for replica in cluster.list_replicas(1, "events"))


def test_unmounted_directory_is_not_an_empty_one(start_fault_cluster):
    cluster = start_fault_cluster(1, 4, 1, data_directories=DIRECTORIES)
    for partition in range(4):
        cluster.produce_lines("events", [str(partition)], "--partition", partition)
    paths = [cluster.get_data_directory(1) / name for name in "ab"]
    cluster.run_dev("stop", 1)
    report = json.loads(run_command(VRLOG, "storage", "check", *paths, "--json").stdout)
    assert sum(directory["replica_count"] for directory in report["directories"]) == 5

    for path in paths:
        cluster.run_dev("kill", 1)
        hidden_path = path.rename(path.with_name("hidden"))
        path.mkdir()
        assert f"{path} is empty" in run_command(VRLOG, "storage", "check", *paths,
                                                 expected_status=1).stderr
        cluster.start_node(1)
        assert "mount its volume" in get_disk(cluster, path)["failure"]
        assert not list(path.iterdir())

        hidden_path.replace(path)
        add_disk(cluster, path)
        cluster.wait_until_recovered()
        assert sorted(cluster.consume_lines("events")) == ["0", "1", "2", "3"]


def test_second_directory_needs_format_5_and_blocks_a_revert(start_fault_cluster):
    cluster = start_fault_cluster(partition_count=1)
    first_path = cluster.get_data_directory(1)
    second_path = first_path / "second"
    second_path.mkdir()
    assert "not in data_directories" in add_disk(cluster, second_path, expected_status=1).stderr
    set_directories(cluster, [first_path, second_path])
    add_disk(cluster, second_path)
    while cluster.get_format_floor() > 5:
        cluster.run_admin("upgrade", "revert")
    assert "several data_directories" in cluster.run_admin("upgrade", "revert",
                                                           expected_status=1).stderr

    set_directories(cluster, [first_path])
    upgrade_node(cluster, 1, VRLOG)
    cluster.run_admin("upgrade", "revert")
    shutil.rmtree(second_path)
    second_path.mkdir()
    set_directories(cluster, [first_path, second_path])
    result = add_disk(cluster, second_path, expected_status=None)
    assert result.returncode != 0 and "upgrade finalize" in result.stderr
    assert not list(second_path.iterdir())


def test_shard_count_changes_without_a_refill(start_fault_cluster):
    cluster = start_fault_cluster(data_directories=DIRECTORIES)
    with Workload(cluster) as workload:
        for node_id, shard_count in ((1, 3), (2, 1)):
            replace_setting(cluster, "shard_count", f"shard_count = {shard_count}", node_id)
            upgrade_node(cluster, node_id, VRLOG)
            assert cluster.call_node(node_id, "node.status")["shard_count"] == shard_count
            workload.wait_for_progress()

        # With node 2 down, the groups serve only if node 1 has kept its proof of freshness.
        cluster.wait_until_recovered()
        cluster.run_dev("kill", 1, 2)
        replace_setting(cluster, "shard_count", "shard_count = 4")
        cluster.start_node(1)
        workload.wait_for_progress()
        cluster.start_node(2)
    assert cluster.call_node(1, "node.status")["shard_count"] == 4
    assert {replica["membership_epoch"] for replica in cluster.list_replicas(1, "events")} == {0}
