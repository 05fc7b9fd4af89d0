"""Old and new releases in one cluster, before any format changes."""

import random

import pytest

from harness.commands import VRLOG, VRLOG_BENCH, wait_until
from harness.faults import damage
from harness.faults.produce_connection import append_record
from harness.releases.golden_corpus import consume_in_group
from harness.releases.release_binaries import (OLDEST_FORMAT, OLDEST_RELEASE, PREVIOUS_FORMAT,
                                               PREVIOUS_RELEASE, PREVIOUS_VERSION,
                                               get_newest_format)
from harness.releases.release_cluster import PARTITION_COUNT, TOPIC


@pytest.mark.parametrize("format_version", range(1, PREVIOUS_FORMAT + 1))
def test_roll_to_this_build_and_back_causes_no_client_error(start_release, format_version):
    cluster = start_release(PREVIOUS_RELEASE, format_version=format_version, load_flags={
        "binary": VRLOG_BENCH.with_name("vrlog-bench-rdkafka"), "producers": 1})
    cluster.roll_nodes(VRLOG)
    assert PREVIOUS_VERSION in cluster.get_upgrade_status()["rollback_releases"]
    cluster.roll_nodes(PREVIOUS_RELEASE)
    total = cluster.finish_and_verify()
    assert (total["error_count"], total["retry_count"]) == (0, 0), total["errors"]


def test_roll_from_the_oldest_release_to_the_newest_format_and_back(start_release):
    cluster = start_release(OLDEST_RELEASE)
    cluster.roll_nodes(PREVIOUS_RELEASE, 2)
    cluster.roll_nodes(VRLOG, 3)
    for node_ids in ([1, 2, 3], [2, 3, 1], [3, 1, 2]):
        cluster.move_partition(0, node_ids)
        cluster.wait_for_appends()
    cluster.roll_nodes(VRLOG, 1, 2)
    assert "1.5.0" in cluster.get_upgrade_status()["rollback_releases"]
    cluster.change_format("finalize", get_newest_format())
    cluster.wait_for_appends()
    cluster.change_format("revert", OLDEST_FORMAT)
    cluster.roll_nodes(OLDEST_RELEASE)
    cluster.finish_and_verify()


@pytest.mark.parametrize("binary", [PREVIOUS_RELEASE, OLDEST_RELEASE], ids=["previous", "oldest"])
def test_client_commands_work_with_an_earlier_release(start_cluster, binary):
    cluster = start_cluster(1, "--binary", binary)
    cluster.create_topic(TOPIC, 1, 1)
    cluster.produce_lines(TOPIC, ["value"])
    assert cluster.consume_lines(TOPIC) == ["value"]
    cluster.run_client("group", "list")


@pytest.mark.parametrize("majority_binary, other_binary",
                         [(PREVIOUS_RELEASE, VRLOG), (VRLOG, PREVIOUS_RELEASE)],
                         ids=["old-majority", "new-majority"])
def test_failover_catch_up_and_refill(start_release, majority_binary, other_binary):
    cluster = start_release(PREVIOUS_RELEASE, entry_cache_size="64KiB")
    cluster.roll_nodes(majority_binary)
    # With a new majority this is a rollback, whose peers keep running.
    cluster.roll_nodes(other_binary, 3)
    for node_ids in ([3, 1, 2], [1, 3, 2]):
        for partition in range(PARTITION_COUNT):
            cluster.move_partition(partition, node_ids)
        cluster.wait_for_appends()
        cluster.run_dev("kill", node_ids[0])
        # The entries of 1,000 records can fit in entry_cache_size, which needs no state transfer.
        cluster.wait_for_appends(2000)
        cluster.start_nodes(node_ids[0])
    assert "event=state_transfer_completed" in cluster.read_log(3)
    cluster.wipe_node(3)
    cluster.start_nodes(3, binary=other_binary)
    cluster.roll_nodes(PREVIOUS_RELEASE)
    cluster.finish_and_verify()


@pytest.mark.parametrize("format_version", [1, PREVIOUS_FORMAT])
def test_every_operation_gives_the_same_state_under_each_primary(start_release, format_version):
    cluster = start_release(PREVIOUS_RELEASE, format_version=format_version,
                            digest_interval="200ms", checkpoint_interval="1s",
                            consumer_group_partition_count=3)
    if format_version == PREVIOUS_FORMAT:
        # The grants below would close the topic to the clients of this test.
        cluster.run_admin("cluster", "alter", "--config=acl.restrict.anonymous=false")
    cluster.create_topic("lines")
    cluster.create_topic("expiring", config={"retention.ms": 1000})
    cluster.roll_nodes(VRLOG, 2)
    for node_ids in ([1, 2, 3], [2, 3, 1], [3, 1, 2]):
        name = f"name-{node_ids[0]}"
        for topic in ("lines", "expiring"):
            cluster.move_partition(0, node_ids, topic)
            cluster.produce_lines(topic, [name])
        assert consume_in_group(cluster, 1) == [name]
        cluster.delete_records("lines", 1, "--timeout=1s" if format_version == 1 else "--json",
                               expected_status=int(format_version == 1))
        cluster.create_topic(name)
        cluster.run_admin("topic", "create", name, expected_status=1)
        cluster.run_admin("topic", "alter", name, "--partitions=2", "--config=retention.ms=1d")
        cluster.run_admin("topic", "delete", name)
        cluster.run_admin("user", "set", name, "--password-file=/dev/stdin", input_text="password")
        cluster.run_admin("user", "grant", name, "read", "--prefix=lines")
        wait_until(lambda: not cluster.consume_lines("expiring"), "retention")
        cluster.run_admin("cluster", "verify")
        cluster.run_dev("kill", node_ids[0])
        cluster.start_nodes(node_ids[0])

    # The new release reads the old one's checkpoints, and the unfinished work in its WAL.
    cluster.produce_lines("lines", ["last"])
    cluster.run_dev("kill", 1, 2, 3)
    cluster.start_nodes(1, 2, 3, binary=VRLOG)
    cluster.change_format("finalize", get_newest_format())
    assert consume_in_group(cluster, 1) == ["last"]
    assert len(cluster.query_admin("user", "list")["users"]) == 3
    assert not any("event=digest_mismatch" in cluster.read_log(node) for node in cluster.node_ids)
    cluster.finish_and_verify()


def test_upgrade_by_refill_keeps_membership(start_release):
    cluster = start_release(PREVIOUS_RELEASE, 4, entry_cache_size="64KiB")
    cluster.move_partition(0, [1, 2, 4])
    cluster.run_admin("node", "decommission", 1)
    cluster.run_dev("kill", 1)
    cluster.wait_until_settled()
    expected_members = cluster.list_members(TOPIC)
    for node_id in (2, 3, 4):
        cluster.wipe_node(node_id)
        cluster.start_nodes(node_id, binary=VRLOG)
    cluster.change_format("finalize", get_newest_format())
    assert cluster.list_members(TOPIC) == expected_members
    assert cluster.list_active_nodes() == [2, 3, 4]
    cluster.finish_and_verify()


@pytest.mark.parametrize("damaged_binary", [VRLOG, PREVIOUS_RELEASE], ids=["current", "previous"])
def test_verify_waits_for_the_repair_of_scattered_damage(start_cluster, damaged_binary):
    segment_count = 50
    cluster = start_cluster(3, "--binary", damaged_binary, scrub_interval="1d")
    cluster.run_dev("roll", "--binary", VRLOG)
    cluster.create_topic("events", config={"segment.bytes": "1KiB"})
    for _ in range(segment_count):
        assert append_record(cluster, 2, bytes(1100)) == 0
    cluster.run_admin("cluster", "verify")
    cluster.run_dev("stop", 1)
    assert damage.damage_directory(cluster.get_data_directory(1), "segment_truncated",
                                   random.Random(1)) == segment_count
    cluster.run_dev("start", "--binary", damaged_binary, 1)
    result = cluster.query_admin("cluster", "verify", node_id=3)
    assert result["record_count"] == segment_count
    assert cluster.read_log(1).count("event=segment_damaged") >= segment_count
