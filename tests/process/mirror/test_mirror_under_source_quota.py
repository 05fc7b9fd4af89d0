"""A mirror with a backlog makes progress under a consumer quota of the source."""

import itertools
import json

import pytest

from harness.mirroring import TOPIC, Follower
from harness.symptoms import check_symptom

pytestmark = pytest.mark.bug(4002)

PARTITION_COUNT = 8
# One for each second.
REPORT_COUNT = 12


@pytest.mark.known_bug(4002, is_race=True)
def test_backlog_is_copied_under_quota(start_cluster):
    source, target = start_cluster(1), start_cluster(1)
    source.create_topic(TOPIC, PARTITION_COUNT, 1)
    for index in range(PARTITION_COUNT):
        source.produce_lines(TOPIC, ["x" * 1000] * 4000, "--partition", index)
    source.run_admin("quota", "set", "--default-client-id", "--consumer-byte-rate", "1MiB")
    with Follower(source, target, "--skip-groups", sync_interval="2s") as follower:
        reports = [json.loads(line) for line in itertools.islice(follower.stdout, REPORT_COUNT)]
    with check_symptom():
        assert any(report["copied_record_count"] for report in reports), reports[-1:]
