"""A member with a disk from before a topic's deletion does not let the old topic acknowledge."""

import contextlib

import pytest

from harness.faults.network import add_reverse_links, drop_packets, make_links
from harness.faults.produce_connection import append_record
from harness.scenarios.cluster_setups import start_with_separate_control_node
from harness.scenarios.restored_groups import back_up_nodes
from harness.scenarios.restores import restore_nodes

pytestmark = pytest.mark.bug(117)


def test_append_under_reused_name_reaches_new_topic(start_fault_cluster):
    cluster = start_with_separate_control_node(start_fault_cluster)
    backups = back_up_nodes(cluster, [3], "rsync_inplace")
    cluster.run_dev("stop", 2)
    cluster.run_admin("topic", "delete", "events")
    cluster.create_topic("events")
    is_acknowledged = False
    with drop_packets(cluster, add_reverse_links(make_links([1], [2, 3]))):
        restore_nodes(cluster, [3], backups)
        cluster.start_node(2)
        with contextlib.suppress(ConnectionError):
            is_acknowledged = any(append_record(cluster, 2) == 0 for _ in range(2))
    values = cluster.consume_lines("events")
    assert values or not is_acknowledged
