"""While state digests differ, a node that was rolled back cannot return to the build it left."""

import pytest

from harness.commands import VRLOG, wait_until
from harness.releases.release_binaries import PREVIOUS_RELEASE, get_defective_build

pytestmark = pytest.mark.bug(532)

DIVERGENT = get_defective_build("divergent")


def reinstall_divergent_build(start_release, correct_binary):
    """Node 1 runs this build and grants the permits. Node 3 goes to correct_binary and back."""
    def has_mismatch():
        cluster.produce_lines("lines", ["line"])
        return "lines" in str(cluster.get_upgrade_status()["digest_mismatches"])

    def has_caught_up():
        return (cluster.query_admin("node", "status", node_id=3)["is_voting"] and has_mismatch()
                and 3 in cluster.list_partitions("lines")[0]["in_sync_replicas"])

    def restart_nodes(binary, *node_ids):
        cluster.run_dev("kill", *node_ids)
        cluster.run_dev("start", "--binary", binary, *node_ids)
        cluster.wait_for_status(control_primary=1, live_node_count=3)
        wait_until(has_mismatch, "a digest mismatch")

    cluster = start_release(PREVIOUS_RELEASE)
    cluster.create_topic("lines")
    cluster.roll_nodes(VRLOG, 1)
    cluster.move_partition(0, [1, 2, 3], "lines")
    restart_nodes(DIVERGENT, 2, 3)
    # Like a heartbeat, the refused request shows that node 3 has run during the mismatch.
    wait_until(has_caught_up, "the catch-up")
    cluster.run_dev("roll", "--binary", VRLOG, "--timeout=1s", 3, expected_status=1)
    restart_nodes(correct_binary, 3)
    # A node that votes nowhere gets any permit.
    wait_until(has_caught_up, "the catch-up")
    return cluster.run_dev("roll", "--binary", DIVERGENT, "--timeout=5s", 3, expected_status=None)


@pytest.mark.parametrize("correct_binary", [PREVIOUS_RELEASE, VRLOG],
                         ids=["equal-version", "higher-version"])
def test_return_to_divergent_build_waits(start_release, correct_binary):
    result = reinstall_divergent_build(start_release, correct_binary)
    assert result.returncode == 1 and "only a rollback" in result.stderr
