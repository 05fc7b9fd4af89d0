"""The memory of an OffsetFetch does not depend on the partitions that it does not name."""

import pytest

from harness.faults.node_faults import pause_nodes
from harness.scenarios.node_usage import get_peak_memory_mib
from harness.symptoms import check_symptom

pytestmark = pytest.mark.bug(431)

PARTITION_COUNT = 200


def measure_growth_mib(cluster, connect_client):
    clients = [connect_client(cluster, 1) for _ in range(PARTITION_COUNT)]
    for first in range(0, PARTITION_COUNT, 20):
        clients[0].commit_offsets("group", dict.fromkeys(range(first, first + 20), 0),
                                  metadata="m" * 4000)
    initial_mib = get_peak_memory_mib(cluster, 1)
    with pause_nodes(cluster, [1]):
        for partition, client in enumerate(clients):
            client.send_offset_fetch("group", partition=partition)
    for client in clients:
        client.read_committed_offset()
    return get_peak_memory_mib(cluster, 1) - initial_mib


def test_small_offset_fetches_of_large_group_take_little_memory(start_fault_cluster,
                                                                connect_client):
    assert measure_growth_mib(start_fault_cluster(1, PARTITION_COUNT, 1), connect_client) < 20


@pytest.mark.known_bug(431)
def test_offset_fetches_at_format_6_take_little_memory(start_fault_cluster, connect_client):
    cluster = start_fault_cluster(1, PARTITION_COUNT, 1)
    cluster.run_admin("upgrade", "revert", "--format-version", 6)
    growth_mib = measure_growth_mib(cluster, connect_client)
    with check_symptom():
        assert growth_mib < 20
