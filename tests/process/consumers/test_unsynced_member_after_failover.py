"""A new coordinator removes a member that sends heartbeats but no SyncGroup."""

import itertools
import time

import pytest
from kafka.protocol.group import HeartbeatRequest, SyncGroupRequest

from harness.commands import wait_until
from harness.faults.node_client import make_join
from harness.scenarios.formats import revert_to_format
from harness.symptoms import check_symptom

pytestmark = pytest.mark.bug(409)

REBALANCE_TIMEOUT_MS = 4000
# COORDINATOR_LOAD_IN_PROGRESS, COORDINATOR_NOT_AVAILABLE and NOT_COORDINATOR.
COORDINATOR_ERRORS = {14, 15, 16}
UNKNOWN_MEMBER_ID = 25


@pytest.mark.parametrize("format_version, do_all_sync", [
    pytest.param(6, False, marks=pytest.mark.known_bug(409)), (7, False), (7, True)])
def test_member_without_sync_is_removed_after_failover(
        start_fault_cluster, connect_client, format_version, do_all_sync):
    def form_group():
        """Returns a new stable group, its generation and its member IDs, the leader's first.

        Returns None if a view change or REBALANCE_TIMEOUT_MS interferes.
        """
        group = next(groups)
        client, other_client = connect_client(cluster, 1), connect_client(cluster, 1)
        client.commit_offsets(group, {0: 0})
        join = client.call_api(make_join(group, "", REBALANCE_TIMEOUT_MS))
        other_client.send_request(make_join(group, "", REBALANCE_TIMEOUT_MS))
        heartbeat = HeartbeatRequest[1](group, join.generation_id, join.member_id)
        wait_until(lambda: client.call_api(heartbeat).error_code, "the rebalance")
        join = client.call_api(make_join(group, join.member_id, REBALANCE_TIMEOUT_MS))
        if len(join.members) != 2:
            return None
        member_ids = [join.member_id, *(dict(join.members).keys() - {join.member_id})]
        for member_id in member_ids if do_all_sync else member_ids[:1]:
            assignments = join.members if member_id == join.member_id else []
            request = SyncGroupRequest[1](group, join.generation_id, member_id, assignments)
            if client.call_api(request).error_code:
                return None
        return group, join.generation_id, member_ids

    def send_heartbeats():
        """Returns the error code of each of member_ids, unless no coordinator answers."""
        errors = [client.call_api(HeartbeatRequest[1](group, generation, member_id)).error_code
                  for member_id in member_ids]
        return COORDINATOR_ERRORS.isdisjoint(errors) and errors

    def is_follower_removed():
        errors = send_heartbeats()
        return errors and errors[1] == UNKNOWN_MEMBER_ID

    cluster = start_fault_cluster(partition_count=1)
    revert_to_format(cluster, format_version)
    groups = (f"group-{index}" for index in itertools.count())
    group, generation, member_ids = wait_until(form_group, "a generation of two members")
    coordinator_id = connect_client(cluster, 1).find_coordinator(group)
    client = connect_client(cluster, coordinator_id % 3 + 1)
    cluster.run_dev("kill", coordinator_id)
    wait_until(send_heartbeats, "a new coordinator")
    if do_all_sync:
        for _ in range(16):
            time.sleep(0.5)
            assert wait_until(send_heartbeats, "a coordinator") == [0, 0]
    else:
        with check_symptom():
            wait_until(is_follower_removed, "UNKNOWN_MEMBER_ID", 3 * REBALANCE_TIMEOUT_MS / 1000)
