"""A drain that ends without a restart does not excuse a later crash of an upgraded node."""

import pytest

from harness.commands import wait_until
from harness.fleet_roll import get_roll, install_release, list_nodes_on, wait_for_roll

pytestmark = pytest.mark.bug(5952)


def wait_for_roll_step(cluster):
    """A step examines the upgraded nodes, and then pauses the roll or reduces remaining_ms."""
    def has_advanced():
        roll = get_roll(cluster)
        return roll["state"] == "paused" or roll["remaining_ms"] < remaining_ms - 300

    remaining_ms = get_roll(cluster)["remaining_ms"]
    wait_until(has_advanced, "a step of the roll")


def test_crash_of_undrained_canary_pauses_the_roll(start_cluster):
    cluster = start_cluster(4)
    binary = install_release(cluster, "next")
    cluster.run_admin("upgrade", "start", "--release=next", "--soak=30m")
    wait_for_roll(cluster, state="soaking")
    [canary_id] = list_nodes_on(cluster, binary)
    cluster.run_admin("node", "drain", canary_id)
    wait_for_roll_step(cluster)
    cluster.run_admin("node", "undrain", canary_id)
    wait_for_roll_step(cluster)
    cluster.run_dev("kill", canary_id)
    cluster.run_dev("start", canary_id)
    cluster.wait_until_idle()
    wait_for_roll_step(cluster)
    assert "crashed" in get_roll(cluster)["waiting_for"]
