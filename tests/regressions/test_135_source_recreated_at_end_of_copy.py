"""A mirror refuses a recreated source also if that starts exactly at the end of the copy."""

import pytest

from harness.symptoms import check_symptom
from mirroring import TOPIC, run_mirror


@pytest.mark.known_bug(135)
def test_recreated_source_without_common_offset_is_refused(start_cluster):
    source, target = start_cluster(1), start_cluster(1)
    source.create_topic(TOPIC, 1, 1)
    source.produce_lines(TOPIC, ["old"])
    run_mirror(source, target)
    source.run_admin("topic", "delete", TOPIC, "--purge")
    source.create_topic(TOPIC, 1, 1)
    source.produce_lines(TOPIC, ["deleted", "new"])
    source.run_client("partition", "delete-records", TOPIC, 0, "--before", 1)
    result = run_mirror(source, target, expected_status=None)
    with check_symptom():
        assert result.returncode == 1
