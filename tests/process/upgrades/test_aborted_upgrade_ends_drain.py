"""A `node upgrade` that never started leaves the node's drain in force."""

import pytest

from harness.commands import VRLOG, wait_until
from harness.scenarios.refusals import wait_for_refusal
from harness.upgrade import start_upgrade

pytestmark = pytest.mark.bug(249)


def test_aborted_upgrade_keeps_drain(start_fault_cluster):
    cluster = start_fault_cluster()
    cluster.run_admin("upgrade", "pause")
    upgrade = start_upgrade(cluster, 2, VRLOG, "--timeout=60s")
    wait_until(lambda: cluster.query_admin("upgrade", "status")["waiting_nodes"], "a request")
    cluster.run_admin("node", "drain", 2)
    cluster.run_admin("upgrade", "abort")
    assert "ended the upgrade" in upgrade.communicate()[0]
    wait_for_refusal(cluster, "node 2 holds a restart permit", "node", "drain", 3, "--timeout=3s")
    cluster.run_admin("node", "undrain", 2)
    cluster.run_admin("node", "drain", 3)
