"""During a digest mismatch, restart permits do not count a member that is down."""

import pytest

from harness.commands import VRLOG, wait_until
from harness.releases.release_binaries import PREVIOUS_RELEASE, get_defective_build

pytestmark = pytest.mark.bug(4003)


def test_second_drain_waits_while_member_is_down(start_cluster):
    def has_mismatch():
        cluster.produce_lines("lines", ["line"])
        return cluster.query_admin("upgrade", "status")["digest_mismatches"]

    def has_four_members_in_sync():
        status = cluster.query_admin("cluster", "status", expected_status=None)
        return ([node["liveness"] for node in status["nodes"]] == ["up"] * 4 + ["down"]
                and sorted(cluster.list_partitions("lines")[0]["in_sync_replicas"]) == [1, 2, 3, 4])

    cluster = start_cluster(5, "--binary", PREVIOUS_RELEASE)
    cluster.run_dev("roll", "--binary", VRLOG, 1, 2, 3)
    cluster.create_topic("lines", 1, 5)
    cluster.run_admin("partition", "move", "lines", 0, "--force", "--nodes=1,2,3,4,5")
    cluster.run_dev("kill", 4, 5)
    cluster.run_dev("start", "--binary", get_defective_build("divergent"), 4)
    wait_until(has_mismatch, "a digest mismatch")
    # No defective build or state remains, but the mismatch does until node 5 returns.
    cluster.wipe_node(4)
    cluster.run_dev("start", "--binary", VRLOG, 4)
    cluster.produce_lines("lines", ["line"])
    wait_until(has_four_members_in_sync, "the refill of node 4")
    cluster.run_admin("node", "drain", 4)
    cluster.run_dev("stop", 4)
    result = cluster.run_admin("node", "drain", 3, "--timeout=4s", expected_status=1)
    assert "would have no caught-up majority" in result.stdout + result.stderr
