"""`vrlog upgrade revert`, followed by a rollback to the previous release."""

import re

import pytest

from harness.commands import VRLOG
from harness.releases.golden_corpus import consume_in_group
from harness.releases.release_binaries import PREVIOUS_FORMAT, PREVIOUS_RELEASE, get_newest_format
from harness.releases.release_cluster import REFUSED


def list_compact_segments(cluster, node_id):
    return list(cluster.get_data_directory(node_id).rglob("*.2.segment"))


def test_previous_release_serves_what_the_newest_format_wrote(start_release):
    cluster = start_release(PREVIOUS_RELEASE)
    cluster.roll_nodes(VRLOG)
    cluster.change_format("finalize", get_newest_format())
    cluster.create_topic("lines")
    cluster.produce_lines("lines", ["a", "b", "c"])
    cluster.delete_records("lines", 1)
    assert consume_in_group(cluster, 1) == ["b"]
    assert "upgrade revert" in cluster.expect_refused_roll(PREVIOUS_RELEASE, 1)
    cluster.change_format("revert", PREVIOUS_FORMAT)

    # The peers of this refill still cache entries of the newest format.
    cluster.wipe_node(3)
    cluster.start_nodes(3, binary=PREVIOUS_RELEASE)
    cluster.roll_nodes(PREVIOUS_RELEASE)
    assert cluster.consume_lines("lines") == ["b", "c"]
    assert consume_in_group(cluster, 1) == ["c"]
    cluster.finish_and_verify()


def test_partly_deleted_batch_blocks_the_revert_to_format_1(start_release):
    cluster = start_release(VRLOG, format_version=1)
    cluster.change_format("finalize", 2, "--format-version=2")
    cluster.create_topic("lines")
    cluster.produce_lines("lines", ["a", "b", "c"])
    cluster.produce_lines("lines", ["d"])
    cluster.delete_records("lines", 1)
    assert cluster.consume_lines("lines") == ["b", "c", "d"]

    reason = cluster.expect_refused_change("revert")
    assert "lines" in reason and "DeleteRecords" in reason and "offset=3" in reason
    cluster.delete_records("lines", 3)
    # A revert that preceded the primary's report of the deletion has begun, and now completes.
    cluster.change_format("revert", 1, *re.findall(r"--format-version=1", reason))

    # The peers of this refill still cache entries of format 2.
    cluster.wipe_node(3)
    cluster.start_nodes(3, binary=PREVIOUS_RELEASE)
    cluster.roll_nodes(PREVIOUS_RELEASE)
    assert cluster.consume_lines("lines") == ["d"]
    cluster.finish_and_verify()


def test_format_2_serves_refills_and_repairs_compact_segments(start_release):
    cluster = start_release(VRLOG, format_version=2)
    assert not list_compact_segments(cluster, 1)
    cluster.change_format("finalize", 3, "--format-version=3")
    cluster.wait_for_appends(1000)
    cluster.change_format("revert", 2)
    cluster.wipe_node(3)
    cluster.start_nodes(3)
    assert all(list_compact_segments(cluster, node_id) for node_id in cluster.node_ids)
    assert "compact segments" in cluster.expect_refused_change("revert")

    path = list_compact_segments(cluster, 1)[0]
    content = path.read_bytes()
    path.write_bytes(content[:500] + bytes(100) + content[600:])
    cluster.finish_and_verify()
    assert path.read_bytes() == content


def test_skip_a_format_and_go_back_two(start_release):
    cluster = start_release(PREVIOUS_RELEASE, format_version=1)
    cluster.create_topic("lines")
    cluster.roll_nodes(VRLOG)
    cluster.run_admin("upgrade", "finalize", "--topic=lines", "--format-version=3")
    cluster.change_format("finalize", 2, "--format-version=2")
    cluster.produce_lines("lines", ["compact"])
    cluster.change_format("revert", 2)
    cluster.produce_lines("lines", ["plain"])
    assert list_compact_segments(cluster, 1)
    assert "compact segments below offset=1" in cluster.expect_refused_change("revert")
    cluster.delete_records("lines", 1)
    cluster.change_format("revert", 1)
    cluster.roll_nodes(PREVIOUS_RELEASE)
    assert cluster.consume_lines("lines") == ["plain"]
    cluster.finish_and_verify()


@pytest.mark.parametrize("peer_binary", [PREVIOUS_RELEASE, VRLOG], ids=["old-peers", "new-peers"])
def test_node_that_missed_the_revert_converts_on_return(start_release, peer_binary):
    cluster = start_release(VRLOG)
    cluster.wait_for_appends()
    cluster.kill_node(1)
    assert cluster.change_format("revert", PREVIOUS_FORMAT)["down_nodes"] == [1]
    cluster.run_dev("kill", 2, 3)
    cluster.run_dev("start", "--binary", peer_binary, 2, 3)
    cluster.wait_for_appends()

    cluster.run_dev("start", "--binary", PREVIOUS_RELEASE, 1, expected_status=REFUSED)
    cluster.start_nodes(1, binary=VRLOG)
    option = f"--format-version={PREVIOUS_FORMAT}"
    assert cluster.change_format("revert", PREVIOUS_FORMAT, option)["down_nodes"] == []
    cluster.roll_nodes(PREVIOUS_RELEASE)
    cluster.finish_and_verify()


def test_format_3_serves_the_records_that_checkpoints_carried(start_release):
    cluster = start_release(PREVIOUS_RELEASE, format_version=3, shard_count=1)
    cluster.create_topic("lines", 128)
    cluster.roll_nodes(VRLOG)
    cluster.change_format("finalize", 5, "--format-version=5")
    cluster.produce_lines("lines", ["carried"])
    cluster.run_dev("down")
    directory = cluster.get_data_directory(1)

    def is_record_in(pattern):
        return any(b"carried" in path.read_bytes() for path in directory.glob(pattern))

    assert is_record_in("*/checkpoints/*") and not is_record_in("*/*/segments/*")
    cluster.start_nodes(*cluster.node_ids)
    cluster.change_format("revert", 4)
    cluster.change_format("revert", 3)
    assert not list(directory.glob("*/checkpoints/*"))
    cluster.roll_nodes(PREVIOUS_RELEASE)
    assert cluster.consume_lines("lines") == ["carried"]
    cluster.finish_and_verify()
