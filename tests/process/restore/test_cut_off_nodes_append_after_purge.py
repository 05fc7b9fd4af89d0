"""Replicas that are cut off from the control group acknowledge nothing after a confirmed change."""

import pytest

from harness.commands import wait_until
from harness.faults.network import add_reverse_links, drop_packets, make_links
from harness.faults.produce_connection import append_record
from harness.scenarios.cluster_setups import start_with_separate_control_node
from harness.scenarios.refusals import wait_for_refusal

pytestmark = pytest.mark.bug(119)


@pytest.mark.parametrize("command", [["delete"], ["delete", "--purge"], ["demote"]], ids=" ".join)
def test_change_is_confirmed_only_after_the_last_append(start_fault_cluster, command):
    cluster = start_with_separate_control_node(start_fault_cluster)
    topic_id = cluster.query_admin("topic", "describe", "events")["topic_id"]
    with drop_packets(cluster, add_reverse_links(make_links([1], [2, 3, 4]))):
        if command == ["demote"]:
            wait_for_refusal(cluster, "has not confirmed the change",
                             "topic", "demote", "events", "--timeout=5s", node_id=1)
        else:
            result = cluster.run_admin("topic", *command, "events", "--timeout=60s", node_id=1,
                                       expected_status=1)
            assert "have not confirmed its deletion" in result.stderr
    if command == ["demote"]:
        cluster.run_admin("topic", "demote", "events", "--timeout=60s", node_id=1)
    else:
        wait_until(lambda: "error" not in cluster.call_node(
            1, "topic.check_deletion", topic_id=topic_id), "the confirmation of the deletion")
        assert append_record(cluster, 2) != 0
    assert all(append_record(cluster, 2) != 0 for _ in range(5))
