"""Salvage copies a stored record that exceeds the topic's current max.message.bytes."""

import pytest

from harness.scenarios.salvaging import lose_majority, run_salvage
from harness.symptoms import check_symptom

pytestmark = pytest.mark.bug(504)

VALUES = ["first", "x" * 200_000, "last"]


def test_record_above_lowered_limit_is_salvaged(start_fault_cluster):
    cluster, target = (start_fault_cluster(partition_count=1) for _ in range(2))
    cluster.produce_lines("events", VALUES)
    cluster.run_admin("topic", "alter", "events", "--config=max.message.bytes=100000", node_id=1)
    lose_majority(cluster)
    result = run_salvage(cluster, target)
    with check_symptom():
        assert "MessageTooLarge" not in result.stderr
    assert target.consume_lines("saved") == VALUES
