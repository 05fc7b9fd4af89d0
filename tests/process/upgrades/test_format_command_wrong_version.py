"""`upgrade finalize` and `upgrade revert` report only a format version that is active."""

import pytest

from harness.scenarios.formats import revert_to_format
from harness.symptoms import check_symptom

pytestmark = pytest.mark.bug(215)


def test_version_on_wrong_side_is_refused(start_cluster):
    cluster = start_cluster(1)
    revert_to_format(cluster, 5)
    for command, version in [("finalize", 4), ("revert", 6), ("revert", 99)]:
        result = cluster.run_admin("upgrade", command, "--format-version", version,
                                   expected_status=None)
        with check_symptom():
            assert result.returncode != 0, result.stdout
