"""Salvage keeps the timestamps, or refuses a target that would replace them."""

import json

import pytest

from harness.scenarios.salvaging import lose_majority, run_salvage
from harness.symptoms import check_symptom

pytestmark = pytest.mark.bug(235)


def read_timestamps(cluster, topic):
    return [json.loads(line)["timestamp"] for line in cluster.consume_lines(topic, "--json")]


def test_target_with_log_append_time_keeps_timestamps(start_fault_cluster):
    cluster, target = start_fault_cluster(partition_count=1), start_fault_cluster(1, 1, 1)
    target.create_topic("saved", 1, 1, {"message.timestamp.type": "LogAppendTime"})
    cluster.produce_lines("events", ["value"])
    expected_timestamps = read_timestamps(cluster, "events")
    lose_majority(cluster)
    result = run_salvage(cluster, target)
    assert result.returncode == 0 or "LogAppendTime" in result.stderr
    timestamps = read_timestamps(target, "saved")
    with check_symptom():
        assert timestamps == (expected_timestamps if result.returncode == 0 else [])
