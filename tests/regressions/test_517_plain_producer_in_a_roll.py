"""A roll neither moves nor fails a producer without idempotence."""

import time

import pytest
from kafka.protocol.metadata import MetadataRequest

from faults.background import repeat_in_background
from faults.node_client import make_batch
from harness.commands import VRLOG
from harness.symptoms import check_symptom
from harness.upgrade import upgrade_node
from regressions.formats import revert_to_format


def test_metadata_names_the_same_leaders_through_a_roll(start_fault_cluster, connect_client):
    def record_leaders():
        for client in clients:
            partitions = client.call_api(MetadataRequest[1](["events"])).topics[0][-1]
            leaders.update((index, leader_id) for _, index, leader_id, *_ in partitions)

    cluster = start_fault_cluster(partition_count=6, failure_timeout="1500ms")
    clients = [connect_client(cluster, node_id) for node_id in cluster.node_ids]
    leaders = set()
    with repeat_in_background(record_leaders, 0.002):
        for node_id in cluster.node_ids:
            upgrade_node(cluster, node_id, VRLOG)
        time.sleep(1)
    assert len(leaders) == 6, sorted(leaders)


@pytest.mark.parametrize("format_version", [
    pytest.param(6, marks=pytest.mark.known_bug(517, is_race=True)), 7])
def test_former_primary_forwards_batch_of_idle_producer(
        start_fault_cluster, connect_client, format_version):
    cluster = start_fault_cluster(partition_count=1, failure_timeout="1500ms")
    revert_to_format(cluster, format_version)
    primary_id = cluster.get_primary("events")
    client = connect_client(cluster, primary_id)
    assert client.append_batch(make_batch([b"first"])) == (0, 0)
    cluster.run_admin("node", "drain", primary_id)
    time.sleep(2)
    with check_symptom():
        assert client.append_batch(make_batch([b"second"])) == (0, 1)
