"""A mirror copies a backlog from a source that is slow to serve records."""

import json
import time

import pytest
from kafka.protocol.fetch import FetchRequest

from harness.mirroring import TOPIC, read_values, run_mirror
from harness.mock_kafka import MockLog

PARTITION_COUNT = 8
RECORD_COUNT = 1500


@pytest.mark.bug(4002)
def test_backlog_is_copied_under_quota(source, target):
    source.create_topic(TOPIC, PARTITION_COUNT, 1)
    for index in range(PARTITION_COUNT):
        source.produce_lines(TOPIC, ["x" * 1000] * RECORD_COUNT, "--partition", index)
    source.run_admin("quota", "set", "--default-client-id", "--consumer-byte-rate", "1MiB")
    report = json.loads(run_mirror(source, target, "--skip-groups", "--json", timeout=240).stdout)
    assert report["copied_record_count"] == PARTITION_COUNT * RECORD_COUNT


@pytest.mark.bug(4002)
def test_verification_waits_for_a_slow_fetch(kafka, target):
    """Each fetch of a record takes longer than the 5 s that the source has for other requests."""
    def fetch_batches(request):
        response = kafka.fetch_batches(request)
        if response[1][0][1][0][-1]:
            time.sleep(5.5)
        return response

    kafka.topics[TOPIC] = [log := MockLog()]
    log.append_values([b"a"])
    kafka.handlers[FetchRequest[4]] = fetch_batches
    run_mirror(kafka, target, "--timeout=30s")
    assert read_values(target) == [(0, b"a")]


@pytest.mark.bug(4202)
@pytest.mark.parametrize("read_time_ms", [200, 3000])
def test_tiered_records_are_copied(kafka, target, read_time_ms):
    """Like Kafka 3.6, the source cancels a read that outlasts the request's max_wait_time."""
    def fetch_batches(request):
        _, [(name, partitions)] = kafka.fetch_batches(request)
        if request.max_wait_time < read_time_ms:
            partitions = [(*fields, b"") for *fields, _ in partitions]
        return 0, [(name, partitions)]

    kafka.topics[TOPIC] = [log := MockLog()]
    log.append_values([b"a", b"b"])
    kafka.handlers[FetchRequest[4]] = fetch_batches
    run_mirror(kafka, target, "--timeout=20s")
    assert read_values(target) == [(0, b"a"), (1, b"b")]
