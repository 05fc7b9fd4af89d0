"""After a revert, release 1.5.0 serves the records beside deleted mirrored gaps."""

import pytest

from harness.commands import wait_until
from harness.mirroring import TOPIC, run_mirror
from harness.mock_kafka import MockLog
from harness.releases.release_binaries import OLDEST_FORMAT, OLDEST_RELEASE

RETAINED_LINES = [f"retained-{index}" for index in range(20)]


@pytest.mark.bug(1219)
@pytest.mark.parametrize("absent_node_ids", [[], [3]], ids=["all_nodes", "absent_node"])
def test_records_in_the_block_of_deleted_gaps_are_served(start_cluster, kafka, absent_node_ids):
    def revert_format():
        return cluster.run_admin("upgrade", "revert", "--format-version", OLDEST_FORMAT,
                                 expected_status=None).returncode == 0

    cluster = start_cluster(3, record_deletion_delay="0s")
    kafka.topics[TOPIC] = [log := MockLog()]
    for _ in range(2):
        log.append_transaction([b"early"], is_committed=True)
    run_mirror(kafka, cluster)
    log.append_values([line.encode() for line in RETAINED_LINES])
    run_mirror(kafka, cluster)
    cluster.run_client("partition", "delete-records", TOPIC, 0, "--before", 4)
    cluster.wait_until_idle()
    for node_id in absent_node_ids:
        cluster.run_dev("kill", node_id)
    wait_until(revert_format, "the revert")
    for node_id in absent_node_ids:
        cluster.run_dev("start", node_id)
        cluster.wait_until_idle()
        wait_until(revert_format, "the conversion of the returned node")
    cluster.run_dev("roll", "--binary", OLDEST_RELEASE)
    cluster.wait_until_idle()
    # It reads every replica's files.
    cluster.run_admin("cluster", "verify")
    assert cluster.consume_lines(TOPIC) == RETAINED_LINES
    assert all("event=segment_damaged" not in cluster.read_log(node) for node in cluster.node_ids)
