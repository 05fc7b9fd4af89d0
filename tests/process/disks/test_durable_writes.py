"""Acknowledgements follow durable writes, and the durable record is written once for each block."""

import os
import re
import shlex
import time
from pathlib import Path

import pytest
from confluent_kafka import Producer

from harness.admin_http import read_metrics
from harness.commands import VRLOG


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


@pytest.mark.parametrize("delayed_nodes", [(1, 2), (1, 3), (2, 3)])
def test_acknowledgement_waits_for_the_wal_writes_of_a_majority(start_cluster, delayed_nodes):
    delay_seconds = 0.2
    cluster = start_cluster(shard_count=1, failure_timeout="30s", wal_write_method="threads")
    cluster.create_topic("events")
    cluster.run_dev("kill", *delayed_nodes)
    for node_id in delayed_nodes:
        directory = cluster.get_node_directory(node_id)
        strace = ["strace", "--daemonize", "--follow-forks", "--output=/dev/null",
                  f"--trace-path={directory}/data/shard-0/wal", "--trace=pwrite64",
                  f"--inject=pwrite64:delay_enter={delay_seconds}s", str(VRLOG)]
        wrapper = directory / "delayed-vrlog"
        wrapper.write_text(f'#!/bin/sh\nexec {shlex.join(strace)} "$@"\n')
        wrapper.chmod(0o755)
        cluster.run_dev("start", node_id, "--binary", wrapper)
    cluster.run_dev("up")

    producer = Producer({"bootstrap.servers": cluster.bootstrap, "acks": 1, "linger.ms": 0})
    for value in "abcdef":
        start_time = time.monotonic()
        producer.produce("events", value)
        assert producer.flush(60) == 0
        assert time.monotonic() - start_time >= delay_seconds
    assert cluster.consume_lines("events") == list("abcdef")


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
