"""A following mirror reports a lag only once it has also copied the committed offsets."""

import types

import pytest

from harness.faults.node_faults import pause_nodes
from harness.mirroring import TOPIC, Follower, commit_offsets, read_commits

pytestmark = pytest.mark.bug(257)


def test_first_lag_follows_the_commits(start_cluster):
    source, target = start_cluster(3), start_cluster(1)
    source.create_topic(TOPIC, 1, 1)
    source.run_admin("partition", "move", TOPIC, 0, "--nodes=1")
    source.produce_lines(TOPIC, ["a", "b"])
    commit_offsets(source, "group", {0: 1})
    first_node = types.SimpleNamespace(bootstrap=source.get_kafka_address(1))
    # ListGroups waits for the paused node, and the records do not.
    with pause_nodes(source, [3]), Follower(first_node, target) as follower:
        follower.wait_for_report(lambda report: report["lag"] == 0)
        assert read_commits(target, "group") == {0: 1}
