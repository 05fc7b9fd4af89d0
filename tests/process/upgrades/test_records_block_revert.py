"""Records that were appended at format 6 do not prevent a revert to format 4."""

import pytest

from harness.scenarios.formats import revert_to_format
from harness.symptoms import check_symptom

pytestmark = pytest.mark.bug(506)


@pytest.mark.known_bug(506)
def test_revert_with_compressed_segment_succeeds(start_fault_cluster):
    cluster = start_fault_cluster(1, 1, 1)
    cluster.produce_lines("events", ["value"])
    revert_to_format(cluster, 5)
    result = cluster.run_admin("upgrade", "revert", "--format-version", 4, expected_status=None)
    with check_symptom():
        assert result.returncode == 0, result.stderr
    assert cluster.consume_lines("events") == ["value"]
