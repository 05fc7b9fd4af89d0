"""`vrlog upgrade finalize`, and what it makes available."""

import json
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.commands import VRLOG, run_command
from harness.releases.release_binaries import PREVIOUS_FORMAT, PREVIOUS_RELEASE, get_newest_format
from harness.releases.release_cluster import REFUSED, TOPIC


def test_old_or_dead_node_blocks_finalize(start_release):
    cluster = start_release(PREVIOUS_RELEASE, 4)
    cluster.create_topic("lines")
    cluster.move_partition(0, [4, 2, 3], "lines")
    cluster.produce_lines("lines", ["deleted", "kept"])
    cluster.roll_nodes(VRLOG, 1, 2, 3)
    assert 'node 4 runs release "1.6.0"' in cluster.expect_refused_change("finalize")
    cluster.kill_node(4)
    assert "node 4 is down" in cluster.expect_refused_change("finalize")
    assert cluster.get_upgrade_status()["format_floor"] == PREVIOUS_FORMAT

    cluster.run_admin("node", "decommission", 4)
    cluster.change_format("finalize", get_newest_format())
    cluster.delete_records("lines", 1)
    cluster.run_dev("kill", 1, 2, 3)
    cluster.start_nodes(1, 2, 3)
    assert cluster.consume_lines("lines") == ["kept"]
    cluster.finish_and_verify()


def test_chosen_topic_ends_the_rollback_until_its_revert(start_release):
    cluster = start_release(PREVIOUS_RELEASE)
    cluster.roll_nodes(VRLOG)
    assert cluster.get_upgrade_status()["rollback_releases"] == ["1.6.0", "1.7.0"]
    cluster.change_format("finalize", get_newest_format(), "--topic", TOPIC)
    assert cluster.get_upgrade_status()["rollback_releases"] == ["1.7.0"]
    assert "upgrade revert" in cluster.expect_refused_roll(PREVIOUS_RELEASE, 1)
    cluster.change_format("revert", PREVIOUS_FORMAT, "--topic", TOPIC)
    cluster.roll_nodes(PREVIOUS_RELEASE)
    cluster.finish_and_verify()


def test_chosen_topic_goes_first_and_back(start_release):
    cluster = start_release(PREVIOUS_RELEASE, format_version=1)
    cluster.create_topic("other")
    cluster.produce_lines("other", ["kept"])
    cluster.roll_nodes(VRLOG)
    cluster.change_format("finalize", 2, "--format-version=2", "--topic", TOPIC)
    assert cluster.get_replicas(1, "other")[0]["format_version"] == 1
    assert "upgrade finalize" in cluster.delete_records("other", 1, expected_status=1).stderr
    assert cluster.get_upgrade_status()["rollback_releases"] == ["1.5.0", "1.6.0", "1.7.0"]

    cluster.wait_for_appends()
    cluster.run_dev("stop", 3)
    dump = json.loads(run_command(VRLOG, "storage", "dump", cluster.get_data_directory(3)).stdout)
    states = [replica["state"] for shard in dump["shards"] for replica in shard["replicas"]]
    assert {(state["format_version"], state["replicated_op"] > 0)
            for state in states} == {(1, False), (2, True)}
    cluster.start_nodes(3)

    cluster.change_format("revert", 1, "--topic", TOPIC)
    cluster.roll_nodes(PREVIOUS_RELEASE)
    cluster.finish_and_verify()


@pytest.mark.parametrize("has_permit", [True, False])
def test_rollback_that_races_with_finalize_strands_no_group(start_release, has_permit):
    def roll_back():
        if has_permit:
            return cluster.run_dev("roll", "--binary", PREVIOUS_RELEASE, 3, expected_status=None)
        cluster.run_dev("kill", 3)
        return cluster.run_dev("start", "--binary", PREVIOUS_RELEASE, 3, expected_status=None)

    def finalize_format():
        return cluster.run_admin("upgrade", "finalize", expected_status=None)

    def run_after(delay, action):
        time.sleep(max(delay, 0))
        return action().returncode

    cluster = start_release(PREVIOUS_RELEASE)
    cluster.roll_nodes(VRLOG)
    for delay in (-0.2, -0.03, 0, 0.01, 0.03, 0.2):
        with ThreadPoolExecutor() as executor:
            finalize = executor.submit(run_after, -delay, finalize_format)
            rollback_status = run_after(delay, roll_back)
            assert rollback_status in (0, 1 if has_permit else REFUSED)
            cluster.run_dev("start", "--binary", VRLOG, 3)
        cluster.wait_until_settled()
        cluster.wait_for_appends()
        if rollback_status == 0:
            assert finalize.result() != 0
            cluster.roll_nodes(VRLOG, 3)
        cluster.change_format("revert", PREVIOUS_FORMAT, f"--format-version={PREVIOUS_FORMAT}")
    cluster.finish_and_verify()


def measure_stored_record_size(start_release, format_version, **load_flags):
    founder = PREVIOUS_RELEASE if format_version else VRLOG
    cluster = start_release(founder, format_version=format_version, load_flags={
        "rate": 2000, "max_batch": 1, "producers": 200, **load_flags})
    if founder != VRLOG:
        cluster.roll_nodes(VRLOG)
    # Each partition has up to two saved pages of 4 KiB. They add less than 1 byte to each record.
    cluster.wait_for_appends(30_000)
    record_count = cluster.finish_and_verify()["acknowledged_count"]
    cluster.run_dev("stop", 1)
    paths = cluster.get_data_directory(1).glob("**/segments/*")
    return sum(path.stat().st_size for path in paths) / record_count


# Format 6 may compress all but the 80 random bytes of a value.
@pytest.mark.parametrize("format_version, min_ratio", [(3, 1), (None, 0.6)],
                         ids=["format-3", "newest-format"])
def test_compact_segments_add_at_most_15_percent_to_the_values(start_release, format_version,
                                                               min_ratio):
    value_size = 100
    stored_size = measure_stored_record_size(start_release, format_version, record_size=value_size)
    assert min_ratio < stored_size / value_size <= 1.15


def test_newest_format_stores_json_in_less_than_half_the_space(start_release):
    compact_size, compressed_size = (
        measure_stored_record_size(start_release, format_version, payload="json")
        for format_version in (3, None))
    assert 0 < compressed_size < compact_size / 2
