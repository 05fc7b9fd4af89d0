"""Retention and repair of segment files on real nodes."""

import select
import subprocess
import time

import pytest

import kafka
from harness.commands import VRLOG, run_command, wait_until
from harness.filler import make_filler_lines

LINES = make_filler_lines(50_000, 107)


def list_segments(cluster, node_id):
    return sorted(cluster.get_data_directory(node_id).glob("*/*/segments/*.segment"))


def test_retention_frees_disk_and_keeps_offsets(cluster):
    def is_within_retention(node_id):
        """Segments vary in size. Without the oldest, less than 2 MiB (18,100 lines) must remain."""
        offsets = [int(path.name.split(".")[0]) for path in list_segments(cluster, node_id)]
        return len(offsets) > 1 and len(LINES) - offsets[1] < 18_100

    cluster.create_topic("events", config={"segment.bytes": "1MiB", "retention.bytes": "2MiB"})
    cluster.produce_lines("events", LINES)
    wait_until(lambda: all(map(is_within_retention, cluster.node_ids)), "deletion by size")
    retained_lines = cluster.consume_lines("events")
    assert 17_000 < len(retained_lines) < 28_000
    assert retained_lines == LINES[-len(retained_lines):]

    cluster.run_admin("topic", "alter", "events", "--config", "retention.ms=1000", "--force")
    wait_until(lambda: not any(list_segments(cluster, node_id) for node_id in (1, 2, 3)),
               "deletion by time")
    cluster.run_dev("kill", 1, 2, 3)
    cluster.run_dev("start", 1, 2, 3)
    cluster.produce_lines("events", ["next"])
    result = run_command("kcat", "-Q", "-b", cluster.bootstrap, "-t", "events:0:-1")
    assert int(result.stdout.split()[-1]) == len(LINES) + 1


def test_replicas_agree_on_start_offset_and_ignore_client_timestamps(cluster):
    def list_start_offsets():
        return [replica["start_offset"] for node_id in cluster.node_ids
                for replica in cluster.query_admin("node", "status", node_id=node_id)["replicas"]
                if replica["topic"] == "events"]

    cluster.create_topic("events", config={"segment.bytes": "1MiB", "retention.ms": "1h"})
    producer = kafka.KafkaProducer(bootstrap_servers=cluster.bootstrap, retries=10)
    # The years 1970 and 2096.
    for timestamp_ms in [1] * 5 + [4 * 10**12] * 5:
        result = producer.send("events", b"x" * 500_000, timestamp_ms=timestamp_ms).get(60)
    producer.close()
    time.sleep(2)
    assert list_start_offsets() == [0] * 3
    cluster.run_admin("topic", "alter", "events", "--config", "retention.ms=1000", "--force")
    wait_until(lambda: list_start_offsets() == [result.offset + 1] * 3, "deletion by time")


@pytest.mark.parametrize("position, expected_status", [("earliest", 0), ("0", 1)])
def test_retention_precedes_the_first_fetch_of_a_partition(cluster, position, expected_status):
    cluster.create_topic("events", 2, replica_count=1)
    for partition in (0, 1):
        cluster.produce_lines("events", LINES[:2000], "--partition", partition)
    command = [VRLOG, "consume", "events", "--bootstrap", cluster.bootstrap, "--from", position]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as consumer:
        # The records of the first leader fill the pipe, which delays the Fetch to the second.
        assert select.select([consumer.stdout], [], [], 60)[0]
        cluster.run_admin("topic", "alter", "events", "--config", "retention.ms=1000", "--force")
        wait_until(lambda: not cluster.consume_lines("events"), "deletion by time")
        assert consumer.stdout.read().splitlines() == LINES[:2000]
    assert consumer.returncode == expected_status


def test_replicas_repair_different_damage(cluster):
    cluster.create_topic("events", config={"segment.bytes": "1MiB"})
    cluster.produce_lines("events", LINES)
    wait_until(lambda: all(len(list_segments(cluster, node_id)) > 2 for node_id in (1, 2, 3)),
               "sealed segments")
    cluster.run_dev("kill", 1, 2, 3)
    list_segments(cluster, 1)[0].unlink()
    for node_id in (2, 3):
        with list_segments(cluster, node_id)[0].open("r+b") as segment:
            segment.seek(node_id * 250_000)
            segment.write(b"damage")
    cluster.run_dev("start", 1, 2, 3)
    assert cluster.consume_lines("events") == LINES
    cluster.run_admin("cluster", "verify")
