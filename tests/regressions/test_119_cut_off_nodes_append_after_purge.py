"""Replicas that are cut off from the control group acknowledge nothing after a purge."""

import pytest

from faults.network import add_reverse_links, drop_packets, make_links
from faults.produce_connection import append_record
from harness.symptoms import check_symptom
from regressions.cluster_setups import start_with_separate_control_node


@pytest.mark.known_bug(119)
def test_purged_topic_acknowledges_no_append(start_fault_cluster):
    cluster = start_with_separate_control_node(start_fault_cluster)
    with drop_packets(cluster, add_reverse_links(make_links([1], [2, 3, 4]))):
        cluster.run_admin("topic", "delete", "events", "--purge", "--force", node_id=1)
        is_acknowledged = any(append_record(cluster, 2) == 0 for _ in range(5))
    with check_symptom():
        assert not is_acknowledged
