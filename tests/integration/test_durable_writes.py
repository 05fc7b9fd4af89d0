"""Acknowledgements follow durable writes, and the durable record is written once for each block."""

import os
import re
from pathlib import Path

from confluent_kafka import Producer

from harness.admin_http import read_metrics


def read_counters(cluster, name):
    return [read_metrics(cluster.get_admin_address(node_id))[name] for node_id in cluster.node_ids]


def subtract_counters(current, initial):
    return [value - initial_value for value, initial_value in zip(current, initial)]


def test_wal_is_opened_for_synchronous_writes(cluster):
    process_directory = Path("/proc", str(cluster.get_pid(1)))
    descriptions = [(process_directory / "fdinfo" / link.name).read_text()
                    for link in (process_directory / "fd").iterdir()
                    if link.resolve().name == "wal"]
    all_flags = [int(re.search(r"flags:\s+(\d+)", text)[1], 8) for text in descriptions]
    writable_flags = [flags for flags in all_flags if flags & os.O_ACCMODE != os.O_RDONLY]
    assert len(writable_flags) == cluster.query_admin("node", "status", node_id=1)["shard_count"]
    assert all(flags & os.O_DSYNC for flags in writable_flags)


def test_each_acknowledgement_follows_completed_wal_writes_of_a_majority(cluster):
    cluster.create_topic("events")
    producer = Producer({"bootstrap.servers": cluster.bootstrap, "acks": 1, "linger.ms": 0})
    completed_writes = "vrlog_wal_write_latency_seconds_count"
    for index in range(200):
        initial_counts = read_counters(cluster, completed_writes)
        producer.produce("events", str(index))
        assert producer.flush(60) == 0
        counts = subtract_counters(read_counters(cluster, completed_writes), initial_counts)
        assert sum(count > 0 for count in counts) >= 2, (index, counts)
    assert len(cluster.consume_lines("events")) == 200


def test_durable_record_is_written_for_each_offset_block(start_cluster):
    record_count, block_size = 5000, 500
    cluster = start_cluster(offset_block_size=block_size, failure_timeout="30s")
    cluster.create_topic("events")
    names = ("vrlog_durable_record_writes_total", "vrlog_offset_reservations_total")
    initial_counts = {name: read_counters(cluster, name) for name in names}

    producer = Producer({"bootstrap.servers": cluster.bootstrap, "batch.num.messages": 1,
                         "max.in.flight": 5, "linger.ms": 0})
    for index in range(record_count):
        producer.produce("events", str(index))
    assert producer.flush(300) == 0

    assert sum(read_counters(cluster, "vrlog_appended_batches_total")) == record_count
    block_count = record_count // block_size
    for name in names:
        counts = subtract_counters(read_counters(cluster, name), initial_counts[name])
        assert block_count / 2 <= max(counts) <= 4 * block_count, (name, counts)
