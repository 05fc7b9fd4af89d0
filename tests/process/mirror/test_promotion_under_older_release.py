"""A mirror omits no record after release 1.4.0 has promoted and demoted its target."""

import pytest

from harness.commands import VRLOG
from harness.mirroring import TOPIC, get_refusal, run_mirror
from harness.releases.release_binaries import get_binary

pytestmark = pytest.mark.bug(136)


@pytest.mark.parametrize("emptied_side", ["source", "target"])
def test_target_with_own_records_is_refused(start_cluster, emptied_side):
    source, target = start_cluster(1), start_cluster(1)
    target.run_admin("upgrade", "revert", "--format-version", 6)
    source.create_topic(TOPIC, 1, 1)
    source.produce_lines(TOPIC, ["copied"])
    run_mirror(source, target)
    target.run_dev("stop", 1)
    target.run_dev("up", "--binary", get_binary("1.4.0"))
    target.run_admin("topic", "promote", TOPIC)
    target.produce_lines(TOPIC, ["own"])
    source.produce_lines(TOPIC, ["omitted", "next"])
    emptied_cluster = source if emptied_side == "source" else target
    emptied_cluster.run_client("partition", "delete-records", TOPIC, 0, "--before", 2)
    target.run_admin("topic", "demote", TOPIC)
    target.run_dev("stop", 1)
    target.run_dev("up", "--binary", VRLOG)
    assert "does not show that it was copied" in get_refusal(source, target)
