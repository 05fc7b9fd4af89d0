"""The running members of a group of five compare their digests while one member is down."""

import pytest

from harness.commands import VRLOG, wait_until
from harness.symptoms import check_symptom
from release_binaries import get_binary


@pytest.mark.known_bug(260)
def test_mismatch_is_found_without_one_member(start_cluster):
    def has_mismatch():
        cluster.produce_lines("lines", ["line"])
        return cluster.query_admin("upgrade", "status")["digest_mismatches"]

    cluster = start_cluster(5, "--binary", get_binary("1.1.0"))
    cluster.run_dev("roll", "--binary", VRLOG, 1, 2, 3)
    cluster.create_topic("lines", 1, 5)
    cluster.run_admin("partition", "move", "lines", 0, "--force", "--nodes=1,2,3,4,5")
    cluster.run_dev("kill", 4, 5)
    cluster.run_dev("start", "--binary", get_binary("1.1.0", "divergent"), 4)
    with check_symptom():
        wait_until(has_mismatch, "a digest mismatch", 8)
