"""A poll that finds a finalize incomplete names both causes that leave this metadata."""

import pytest

from harness.scenarios.formats import revert_to_format

pytestmark = pytest.mark.bug(526)


def test_poll_names_a_failover_as_a_cause(start_fault_cluster):
    cluster = start_fault_cluster(1, 1, 1)
    revert_to_format(cluster, 6)
    response = str(cluster.call_node(1, "upgrade.finalize", is_poll=True))
    assert "a later change" in response and "failover" in response
