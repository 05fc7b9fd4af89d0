"""Damaged, wiped and restored data directories under load."""

import random
import re
import shutil

import pytest

from harness.commands import wait_until
from harness.faults import damage, node_faults
from harness.faults.backups import Backup
from harness.faults.produce_connection import append_record
from harness.faults.workload import Workload
from harness.filler import make_filler_bytes
from harness.reboot import clear_machine_memory

KINDS = list(damage.DAMAGE_KINDS)


@pytest.mark.parametrize("kinds", [KINDS[index::6] for index in range(6)], ids="+".join)
def test_node_repairs_damage_without_an_operator(start_fault_cluster, kinds):
    cluster = start_fault_cluster(partition_count=2, config={"segment.bytes": "256KiB"},
                                  checkpoint_interval="1s")
    generator = random.Random(1)
    with Workload(cluster, rate=500) as workload:
        for kind in kinds:
            node_id = cluster.get_primary("events")
            directory = cluster.get_data_directory(node_id)
            print(f"kind={kind} node_id={node_id}")
            wait_until(lambda: any(directory.glob(damage.DAMAGE_KINDS[kind][0])), kind)
            with node_faults.kill_nodes(cluster, [node_id]):
                assert damage.damage_directory(directory, kind, generator) > 0
            cluster.wait_until_recovered()
            workload.wait_for_progress()
            cluster.run_admin("cluster", "verify")


@pytest.mark.parametrize("kind", ["wiped", "restored", "wal_zeroed", "all_record_copies_zeroed"])
def test_node_that_lost_data_forms_no_majority_with_a_stale_node(start_fault_cluster, kind):
    """Only nodes 1 and 2 store the last records. Node 2 loses them while node 1 is down."""
    cluster = start_fault_cluster(checkpoint_interval="1h", boot_wait="200ms",
                                  request_hold_timeout="2s")
    directory = cluster.get_data_directory(2)
    with Workload(cluster) as workload:
        with node_faults.kill_nodes(cluster, [2]):
            shutil.copytree(directory, directory.with_name("backup"))
        cluster.wait_until_recovered()
        cluster.run_dev("kill", 3)
        workload.wait_for_progress()
        with node_faults.kill_nodes(cluster, [1, 2]):
            if kind == "restored":
                damage.restore_directory(directory.with_name("backup"), directory)
            else:
                damage.damage_directory(directory, kind, random.Random(1))
            cluster.start_nodes([2, 3])
            assert not workload.try_append(2) and not workload.try_append(3)


def test_running_peer_detects_block_level_rollback(start_fault_cluster):
    cluster = start_fault_cluster(disk_size=128 << 20)
    with Workload(cluster) as workload:
        with node_faults.kill_nodes(cluster, [2]):
            backup = Backup(cluster.get_data_directory(2), "block_image", cluster.disks[2])
        cluster.wait_until_recovered()
        workload.wait_for_progress()
        with node_faults.kill_nodes(cluster, [2]):
            backup.restore_data()
            clear_machine_memory(cluster, [2])
        wait_until(lambda: all(replica["membership_epoch"] > 0
                               for replica in cluster.list_replicas(1, "events")),
                   "new incarnations on node 2")


@pytest.mark.parametrize("witness", ["running", "paused"])
def test_process_restarts_itself_after_a_witnessed_rollback(start_fault_cluster, witness):
    """The files keep their inodes and the machine reboots, so only a peer detects the rollback."""
    cluster = start_fault_cluster()
    directory = cluster.get_data_directory(2)
    backup_directory = cluster.directory / "backup"
    with Workload(cluster) as workload:
        with node_faults.kill_nodes(cluster, [2]):
            shutil.copytree(directory, backup_directory)
        cluster.wait_until_recovered()
        workload.wait_for_progress()
        cluster.run_dev("kill", 2)
        for path in sorted(directory.rglob("*"), reverse=True):
            if not (backup_directory / path.relative_to(directory)).exists():
                damage.delete_path(path)
        shutil.copytree(backup_directory, directory, dirs_exist_ok=True)
        clear_machine_memory(cluster, [2])
        with node_faults.pause_nodes(cluster, [1, 3] if witness == "paused" else []):
            cluster.start_node(2)
        wait_until(lambda: re.search(r"pid=(\d+) event=process_restarting.*"
                                     r"pid=\1 event=process_serving", cluster.read_log(2), re.S),
                   "a restart with the same process ID")
        wait_until(lambda: all(replica["membership_epoch"] > 0
                               for replica in cluster.list_replicas(1, "events")),
                   "new incarnations on node 2")
        cluster.wait_until_recovered()
        assert cluster.read_log(2).count("event=process_restarting") == 1
        cluster.run_dev("roll", "--binary", cluster.get_running_binary(2), 2)
        with node_faults.kill_nodes(cluster, [1]):
            workload.wait_for_progress()


def test_refused_boot_changes_no_byte(start_fault_cluster):
    cluster = start_fault_cluster()
    directory = cluster.get_data_directory(1)

    def check_refusal(expected_reason):
        def read_files():
            return {path: path.is_file() and path.read_bytes() for path in directory.rglob("*")}

        files = read_files()
        assert expected_reason in cluster.run_dev("start", 1, expected_status=78).stderr
        assert read_files() == files

    with Workload(cluster), node_faults.kill_nodes(cluster, [1]):
        for path in directory.glob("node-?"):
            damage.zero_file(path, None)
        check_refusal("all four copies of the node record")
        with node_faults.kill_nodes(cluster, [2]):
            damage.restore_directory(cluster.get_data_directory(2), directory)
        check_refusal("belongs to node_id=2")
        shutil.rmtree(directory)
        check_refusal("does not exist")
        directory.mkdir()


def test_running_node_repairs_its_segments(start_fault_cluster):
    cluster = start_fault_cluster(partition_count=2, config={"segment.bytes": "256KiB"})
    generator = random.Random(1)
    with Workload(cluster, rate=500) as workload:
        for kind in ("segment_bits", "segment_truncated", "segment_deleted"):
            node_id = cluster.get_primary("events")
            directory = cluster.get_data_directory(node_id)
            wait_until(lambda: any(directory.glob(damage.SEGMENTS)), "a segment")
            damage.damage_directory(directory, kind, generator)
            workload.wait_for_progress()
            cluster.run_admin("cluster", "verify")
        with node_faults.kill_nodes(cluster, cluster.node_ids):
            pass


def test_every_wal_is_damaged_in_another_record(start_fault_cluster):
    cluster = start_fault_cluster(partition_count=1, checkpoint_interval="1d")
    lines = []
    for round_index in range(5):
        new_lines = [f"round {round_index} node {node_id}" for node_id in cluster.node_ids]
        for line in new_lines:
            cluster.produce_lines("events", [line])
        lines += new_lines
        cluster.run_admin("cluster", "verify")
        with node_faults.kill_nodes(cluster, cluster.node_ids):
            for node_id, line in zip(cluster.node_ids, new_lines):
                (path, position), = [
                    (path, position) for path in cluster.get_data_directory(node_id).glob("*/wal")
                    if (position := path.read_bytes().find(line.encode())) >= 0]
                damage.overwrite_bytes(path, position, b"R")
        assert cluster.consume_lines("events") == lines
        cluster.wait_until_recovered()


@pytest.mark.parametrize("node_count", [1, 3])
def test_every_replica_loses_a_sector_of_one_block(start_cluster, node_count):
    cluster = start_cluster(node_count)
    cluster.create_topic("events", replica_count=node_count)
    lines = [make_filler_bytes(100).hex() for _ in range(500)]
    cluster.produce_lines("events", lines)
    cluster.run_admin("cluster", "verify")
    cluster.run_dev("stop", *cluster.node_ids)
    for node_id in cluster.node_ids:
        path, = cluster.get_data_directory(node_id).glob("shard-*/*/segments/*.3.segment")
        damage.overwrite_bytes(path, node_id * damage.BLOCK_SIZE, bytes(damage.BLOCK_SIZE))
    cluster.run_dev("start", *cluster.node_ids)
    assert cluster.consume_lines("events") == lines
    # A read corrects the block in memory, and does not wait for the rewrite.
    wait_until(lambda: any("event=segment_repaired" in cluster.read_log(node_id)
                           for node_id in cluster.node_ids), "the repair")


def test_two_of_five_nodes_are_damaged_at_once(start_fault_cluster):
    cluster = start_fault_cluster(5, 4, 5, checkpoint_interval="1s")
    generator = random.Random(1)
    with Workload(cluster) as workload:
        for _ in range(8):
            node_ids = generator.sample(cluster.node_ids, generator.choice([2, 3, 5]))
            with node_faults.kill_nodes(cluster, node_ids):
                for node_id, kind in zip(node_ids, generator.sample(KINDS, 2)):
                    print(f"kind={kind} node_id={node_id}")
                    damage.damage_directory(cluster.get_data_directory(node_id), kind, generator)
            cluster.wait_until_recovered()
            workload.wait_for_progress()
            cluster.run_admin("cluster", "verify")


def test_wiped_majority_founds_nothing(start_fault_cluster):
    cluster = start_fault_cluster(partition_count=1, request_hold_timeout="1s")
    cluster.produce_lines("events", ["first"])
    with node_faults.kill_nodes(cluster, [1, 2]):
        for node_id in (1, 2):
            damage.damage_directory(cluster.get_data_directory(node_id), "wiped", None)
    cluster.run_admin("cluster", "init", node_id=1, expected_status=1)
    for node_id in cluster.node_ids:
        assert append_record(cluster, node_id) != 0
    assert not cluster.call_node(3, "cluster.status")["has_control_quorum"]


def test_verify_reports_no_difference_where_damage_ends_a_read(start_fault_cluster):
    """Members checksum whole reads until they pass 16 MiB, and damage shortens a read."""
    cluster = start_fault_cluster(partition_count=1, config={"segment.bytes": "64MiB"},
                                  scrub_interval="1d")
    for index in range(220):
        assert append_record(cluster, 1, b"value %d;" % index + make_filler_bytes(100_000)) == 0
    with node_faults.stop_nodes(cluster, [3]):
        path, = cluster.get_data_directory(3).glob(damage.SEGMENTS)
        damage.overwrite_bytes(path, path.read_bytes().index(b"value 169;"), b"damage")
    cluster.wait_until_recovered()
    cluster.run_admin("cluster", "verify")
