"""A new coordinator removes a member that sends heartbeats but no SyncGroup."""

import itertools
import time

import pytest
from kafka.protocol.group import HeartbeatRequest, SyncGroupRequest

from faults.node_client import make_join
from harness.commands import wait_until
from harness.symptoms import check_symptom
from regressions.formats import revert_to_format

REBALANCE_TIMEOUT_MS = 4000


@pytest.mark.parametrize("format_version, do_all_sync", [
    pytest.param(6, False, marks=pytest.mark.known_bug(409, is_race=True)), (7, False), (7, True)])
def test_member_without_sync_is_removed_after_failover(
        start_fault_cluster, connect_client, format_version, do_all_sync):
    def form_group():
        """Returns a new group and its leader's response, unless a view change interferes."""
        group = next(groups)
        client, other_client = connect_client(cluster, 1), connect_client(cluster, 1)
        client.commit_offsets(group, {0: 0})
        leader_id = client.call_api(make_join(group, "", REBALANCE_TIMEOUT_MS)).member_id
        other_client.send_request(make_join(group, "", REBALANCE_TIMEOUT_MS))
        time.sleep(0.2)
        join = client.call_api(make_join(group, leader_id, REBALANCE_TIMEOUT_MS))
        return len(join.members) == 2 and (group, join)

    cluster = start_fault_cluster(partition_count=1)
    revert_to_format(cluster, format_version)
    groups = (f"group-{index}" for index in itertools.count())
    group, join = wait_until(form_group, "a generation of two members")
    coordinator_id = connect_client(cluster, 1).find_coordinator(group)
    client = connect_client(cluster, coordinator_id % 3 + 1)
    client.call_api(SyncGroupRequest[1](group, join.generation_id, join.member_id, join.members))
    for member_id, _ in join.members if do_all_sync else ():
        client.call_api(SyncGroupRequest[1](group, join.generation_id, member_id, []))
    cluster.run_dev("kill", coordinator_id)
    for _ in range(16):
        time.sleep(0.5)
        errors = [client.call_api(HeartbeatRequest[1](group, join.generation_id, member_id))
                  .error_code for member_id, _ in join.members]
    with check_symptom():
        assert (errors == [0, 0]) == do_all_sync, errors
