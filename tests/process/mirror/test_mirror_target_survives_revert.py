"""No topic is a mirror target at format 4, whose releases would let producers append to it."""

import pytest

from harness.scenarios.formats import revert_to_format
from harness.symptoms import check_symptom

pytestmark = pytest.mark.bug(503)


def test_deleted_mirror_target_does_not_return_at_format_4(start_fault_cluster):
    cluster = start_fault_cluster(1, 1, 1)
    revert_to_format(cluster, 5)
    cluster.run_admin("topic", "demote", "events")
    cluster.run_admin("topic", "delete", "events")
    revert = cluster.run_admin("upgrade", "revert", "--format-version", 4, expected_status=None)
    undelete = cluster.run_admin("topic", "undelete", "events", expected_status=None)
    with check_symptom():
        assert revert.returncode != 0 or undelete.returncode != 0


def test_mirror_target_blocks_the_revert_of_its_topic(start_fault_cluster):
    cluster = start_fault_cluster(1, 1, 1)
    revert_to_format(cluster, 5)
    cluster.run_admin("topic", "demote", "events")
    result = cluster.run_admin("upgrade", "revert", "--topic", "events", expected_status=1)
    assert "mirror target" in result.stderr
