"""A producer without idempotence leaves a frozen node before its own timeout of 60 s."""

import contextlib
import subprocess

import pytest

from harness.commands import wait_until
from harness.faults.node_faults import pause_nodes
from harness.scenarios.appends import append_values
from harness.symptoms import check_symptom

pytestmark = pytest.mark.bug(417)


@pytest.mark.known_bug(417, is_race=True)
def test_plain_producer_leaves_frozen_primary(start_fault_cluster, start_driver):
    cluster = start_fault_cluster(partition_count=1)
    producer = start_driver(cluster, "confluent", "produce_records", "events", "none")
    producer.write_lines(["first"])
    wait_until(lambda: cluster.consume_lines("events"), "the first record")
    primary_id = cluster.get_primary("events")
    with pause_nodes(cluster, [primary_id]):
        append_values(cluster, primary_id % 3 + 1, [b"other"])
        producer.write_lines(["second"])
        producer.input.close()
        with contextlib.suppress(subprocess.TimeoutExpired):
            producer.process.wait(8)
        values = [event["value"] for event in producer.events]
    with check_symptom():
        assert "second" in values
