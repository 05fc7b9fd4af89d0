"""A revert of several formats keeps its target while an HTTP client repeats the same call."""

import pytest

from harness.commands import wait_until
from harness.faults.node_faults import kill_nodes
from harness.scenarios.formats import revert_to_format
from harness.symptoms import check_symptom

pytestmark = pytest.mark.bug(525)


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


def interrupt_revert(start_fault_cluster):
    """Restarts the only node during a revert from format 7 to 4. Returns (cluster, call_revert)."""
    def call_revert(**arguments):
        return cluster.call_node(1, "upgrade.revert", **arguments)

    cluster = start_fault_cluster(1, 1, 1)
    revert_to_format(cluster, 4)
    cluster.run_admin("upgrade", "finalize")
    # A call goes back one format, so the revert stays unfinished.
    wait_until(lambda: call_revert().get("format_version") == 4 and cluster.query_admin(
        "upgrade", "status")["format_level"] < 7, "the first step")
    with kill_nodes(cluster, [1]):
        pass
    cluster.wait_until_recovered()
    return cluster, call_revert


def test_new_control_primary_refuses_poll_without_target(start_fault_cluster):
    cluster, call_revert = interrupt_revert(start_fault_cluster)
    wait_until(lambda: "does not know its target" in str(call_revert(is_poll=True)), "the refusal")
    wait_until(lambda: call_revert(format_version=4).get("is_complete"), "the revert")
    assert cluster.get_format_floor() == 4


@pytest.mark.known_bug(525, is_race=True)
def test_new_control_primary_keeps_target_before_has_started(start_fault_cluster):
    _, call_revert = interrupt_revert(start_fault_cluster)
    # has_started was false in each response, so the client does not yet pass is_poll.
    format_version = wait_until(lambda: call_revert().get("format_version"), "a response")
    with check_symptom():
        assert format_version == 4
