"""A new coordinator removes a member that sends heartbeats but no SyncGroup."""

import time

import pytest
from kafka.protocol.group import HeartbeatRequest, SyncGroupRequest

from faults.node_client import make_join
from harness.commands import wait_until
from harness.symptoms import check_symptom

REBALANCE_TIMEOUT_MS = 4000


@pytest.mark.known_bug(409, is_race=True)
def test_member_without_sync_is_removed_after_failover(start_fault_cluster, connect_client):
    cluster = start_fault_cluster(partition_count=1)
    connect_client(cluster, 1).commit_offsets("group", {0: 0})
    coordinator_id = connect_client(cluster, 1).find_coordinator("group")
    client, other_client = (connect_client(cluster, coordinator_id % 3 + 1) for _ in range(2))

    def join_group(member_id=""):
        return client.call_api(make_join("group", member_id, REBALANCE_TIMEOUT_MS))

    def join_with_other_member():
        response = join_group(leader_id)
        return len(response.members) == 2 and response

    leader_id = wait_until(lambda: join_group().member_id, "the first member")
    other_client.send_request(make_join("group", "", REBALANCE_TIMEOUT_MS))
    join = wait_until(join_with_other_member, "a generation of two members")
    client.call_api(SyncGroupRequest[1]("group", join.generation_id, leader_id, join.members))
    cluster.run_dev("kill", coordinator_id)
    for _ in range(16):
        time.sleep(0.5)
        errors = [client.call_api(HeartbeatRequest[1]("group", join.generation_id, member_id))
                  .error_code for member_id, _ in join.members]
    with check_symptom():
        assert errors != [0, 0]
