"""A member's delayed commits do not replace the one that it sent later on another connection."""

import time

import pytest
from kafka.protocol.group import SyncGroupRequest

from harness.faults.node_client import make_join
from harness.faults.node_faults import pause_nodes, wait_until_threads_stopped

pytestmark = pytest.mark.bug(108)


@pytest.mark.parametrize("later_offset, pause_seconds", [(29, 0), (5, 2), (5, 0)])
def test_first_commit_of_a_connection_keeps_later_commit(start_fault_cluster, connect_client,
                                                         later_offset, pause_seconds):
    cluster = start_fault_cluster(partition_count=1)
    coordinator_id = connect_client(cluster, 1).find_coordinator("group")
    cluster.wait_until_recovered()
    paused_id = coordinator_id % 3 + 1
    client = connect_client(cluster, coordinator_id)
    joined = client.call_api(make_join("group"))
    client.call_api(SyncGroupRequest[1]("group", joined.generation_id, joined.member_id, []))
    member = {"generation": joined.generation_id, "member_id": joined.member_id}
    delayed_client = connect_client(cluster, paused_id)
    with pause_nodes(cluster, [paused_id]):
        wait_until_threads_stopped(cluster, paused_id)
        delayed_client.send_commit("group", {0: 28}, **member)
        time.sleep(pause_seconds)
        client.commit_offsets("group", {0: later_offset}, **member)
    delayed_client.read_commit_error()
    result = client.fetch_committed_offset("group")
    assert result == (0, later_offset)
