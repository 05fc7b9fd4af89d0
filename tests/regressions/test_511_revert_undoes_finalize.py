"""One `upgrade revert` undoes one `upgrade finalize`, also if that skipped a format."""

import pytest

from harness.symptoms import check_symptom
from regressions.formats import revert_to_format


@pytest.mark.known_bug(511)
def test_revert_returns_to_format_before_finalize(start_cluster):
    cluster = start_cluster(1)
    revert_to_format(cluster, 4)
    cluster.run_admin("upgrade", "finalize")
    cluster.run_admin("upgrade", "revert")
    format_level = cluster.query_admin("upgrade", "status")["format_level"]
    with check_symptom():
        assert format_level == 4
