"""The time of node.attest_disk is at most linear in the number of node IDs."""

import pytest

from harness.scenarios.node_usage import get_cpu_seconds
from harness.symptoms import check_symptom

pytestmark = pytest.mark.bug(446)


def test_many_unknown_node_ids_are_refused_quickly(start_fault_cluster):
    cluster = start_fault_cluster(1, 1, 1)
    initial_seconds = get_cpu_seconds(cluster, 1)
    cluster.call_node(1, "node.attest_disk", node_ids=list(range(10, 30_000)))
    cpu_seconds = get_cpu_seconds(cluster, 1) - initial_seconds
    with check_symptom():
        assert cpu_seconds < 0.5
