"""The running members of a group of five compare their digests while one member is down."""

import pytest

from harness.commands import VRLOG, wait_until
from harness.releases.release_binaries import PREVIOUS_RELEASE, get_defective_build
from harness.scenarios.formats import revert_to_format
from harness.symptoms import check_symptom

pytestmark = pytest.mark.bug(260)


def test_mismatch_is_found_without_one_member(start_cluster):
    def has_mismatch():
        cluster.produce_lines("lines", ["line"])
        return cluster.query_admin("upgrade", "status")["digest_mismatches"]

    cluster = start_cluster(5, "--binary", PREVIOUS_RELEASE)
    cluster.run_dev("roll", "--binary", VRLOG, 1, 2, 3)
    cluster.create_topic("lines", 1, 5)
    cluster.run_admin("partition", "move", "lines", 0, "--force", "--nodes=1,2,3,4,5")
    cluster.run_dev("kill", 4, 5)
    cluster.run_dev("start", "--binary", get_defective_build("divergent"), 4)
    with check_symptom():
        wait_until(has_mismatch, "a digest mismatch")


@pytest.mark.parametrize("format_version", [None, 6])
def test_roll_completes_without_one_member(start_cluster, second_binary, format_version):
    def is_node_5_down():
        status = cluster.query_admin("cluster", "status", expected_status=None)
        return status["nodes"][4]["liveness"] == "down"

    cluster = start_cluster(5)
    if format_version:
        revert_to_format(cluster, format_version)
    cluster.create_topic("lines", 4, 5)
    cluster.produce_lines("lines", ["line"])
    cluster.run_dev("kill", 5)
    wait_until(is_node_5_down, "the failure of node 5")
    cluster.run_dev("roll", "--binary", second_binary, 1, 2, 3, 4)
    assert not cluster.query_admin("upgrade", "status")["digest_mismatches"]
    assert cluster.consume_lines("lines") == ["line"]
