"""A revert of several formats keeps its target while an HTTP client repeats the same call."""

import pytest

from harness.commands import wait_until
from regressions.formats import revert_to_format


@pytest.mark.parametrize("selection", [[], ["--topic", "events"]], ids=["cluster", "topic"])
def test_polled_revert_reaches_first_target(start_fault_cluster, selection):
    cluster = start_fault_cluster(1, 1, 1)
    revert_to_format(cluster, 4)
    cluster.run_admin("upgrade", "finalize", *selection)
    has_started = False

    def poll_revert():
        nonlocal has_started
        response = cluster.call_node(1, "upgrade.revert", is_poll=has_started)
        has_started = response.get("has_started", has_started)
        assert response.get("format_version", 4) == 4
        return response.get("is_complete")

    wait_until(poll_revert, "the revert")
    assert cluster.get_format_floor() == 4
