"""`vrlog produce` appends any line that fits in the topic's max.message.bytes."""

import pytest

from harness.symptoms import check_symptom

pytestmark = pytest.mark.bug(508)


def test_line_of_2_mb_is_appended(start_cluster):
    cluster = start_cluster(1, wal_size="32MiB")
    cluster.create_topic("events", 1, 1, {"max.message.bytes": "3MiB"})
    result = cluster.run_client("produce", "events", input_text="x" * 2_000_000 + "\n",
                                expected_status=None)
    with check_symptom():
        assert result.returncode == 0, result.stderr
