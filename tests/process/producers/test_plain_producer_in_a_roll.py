"""A roll neither moves nor fails a producer without idempotence."""

import time

import pytest
from kafka.protocol.metadata import MetadataRequest

from harness.commands import VRLOG, wait_until
from harness.faults.background import repeat_in_background
from harness.faults.node_client import make_batch
from harness.scenarios.formats import revert_to_format
from harness.symptoms import check_symptom
from harness.upgrade import upgrade_node

pytestmark = pytest.mark.bug(517)

# A loaded machine must cause neither a view change nor the handover of a slow node.
SETTINGS = {"failure_timeout": "3s", "slow_node_threshold": "10s"}


def test_metadata_names_the_same_leaders_through_a_roll(start_fault_cluster, connect_client):
    def list_partitions(client):
        return client.call_api(MetadataRequest[1](["events"])).topics[0][-1]

    def record_leaders():
        for client in clients:
            partitions = list_partitions(client)
            leaders.update((index, leader_id) for _, index, leader_id, *_ in partitions)

    def are_leaders_preferred():
        return all(leader_id == replica_ids[0] for client in clients
                   for _, _, leader_id, replica_ids, _ in list_partitions(client))

    cluster = start_fault_cluster(partition_count=6, **SETTINGS)
    clients = [connect_client(cluster, node_id) for node_id in cluster.node_ids]
    wait_until(are_leaders_preferred, "the preferred leaders in the Metadata of each node")
    leaders = set()
    with repeat_in_background(record_leaders, 0.002):
        for node_id in cluster.node_ids:
            upgrade_node(cluster, node_id, VRLOG)
        time.sleep(1)
    assert len(leaders) == 6, sorted(leaders)


@pytest.mark.parametrize("format_version", [
    pytest.param(6, marks=pytest.mark.known_bug(517)), 7])
def test_former_primary_forwards_batch_of_idle_producer(
        start_fault_cluster, connect_client, format_version):
    def append_at_primary():
        """Returns the primary, its connection and the offset, unless the append fails."""
        primary_id = cluster.get_primary("events")
        client = connect_client(cluster, primary_id)
        error, offset = client.append_batch(make_batch([b"first"]))
        return error == 0 and (primary_id, client, offset)

    cluster = start_fault_cluster(partition_count=1, **SETTINGS)
    revert_to_format(cluster, format_version)
    primary_id, client, offset = wait_until(append_at_primary, "an acknowledged append")
    cluster.run_admin("node", "drain", primary_id)
    # The producer is idle for longer than failure_timeout.
    time.sleep(4)
    with check_symptom():
        assert client.append_batch(make_batch([b"second"])) == (0, offset + 1)
