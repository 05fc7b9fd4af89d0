"""`cluster verify` fails for a partition that has lost its member or its restorable records."""

import pytest

from harness.commands import wait_until
from harness.scenarios import segment_damage

pytestmark = pytest.mark.bug(244)


def list_different_topics(cluster):
    result = cluster.query_admin("cluster", "verify", expected_status=None)
    return [difference["topic"] for difference in result["differences"]]


def test_empty_learner_is_no_member(start_fault_cluster):
    cluster = start_fault_cluster(partition_count=1, replica_count=1)
    cluster.produce_lines("events", ["first"])
    (node_id,), = cluster.list_members("events")
    cluster.wipe_node(node_id)
    cluster.start_node(node_id)
    wait_until(lambda: cluster.list_replicas(node_id, "events"), "a learner")
    assert "events" in list_different_topics(cluster)


def test_restorable_topic_is_read(start_fault_cluster):
    cluster = start_fault_cluster(1, replica_count=1, **segment_damage.OPTIONS)
    segment_damage.fill_segments(cluster)
    segment_damage.damage_segments(cluster, 1, [0])
    cluster.run_admin("topic", "delete", "events")
    assert len(list_different_topics(cluster)) == 1
