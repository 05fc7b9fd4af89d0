"""A planned failover keeps a shorter retention that is still in its delay."""

import pytest

from harness.symptoms import check_symptom
from mirroring import TOPIC, run_mirror


@pytest.mark.known_bug(530)
def test_reverse_mirror_keeps_the_requested_retention(start_cluster):
    source, target = start_cluster(1), start_cluster(1)
    source.create_topic(TOPIC, 1, 1)
    source.produce_lines(TOPIC, ["a"])
    source.run_admin("topic", "alter", TOPIC, "--config=retention.ms=3600000")
    source.run_admin("topic", "demote", TOPIC)
    run_mirror(source, target)
    target.run_admin("topic", "promote", TOPIC)
    run_mirror(target, source)
    config = source.query_admin("topic", "describe", TOPIC)["config"]
    with check_symptom():
        assert config.get("retention.ms") == "3600000"
