"""A static leader that restarts during `node upgrade` causes no rebalance."""

import contextlib
import functools

import pytest
from kafka.protocol.group import SyncGroupRequest
from kafka.protocol.types import Array, Bytes, Int16, Int32, String

from harness.commands import VRLOG, wait_until
from harness.faults.background import repeat_in_background
from harness.faults.node_client import define_request
from harness.symptoms import check_symptom
from harness.upgrade import upgrade_node

pytestmark = pytest.mark.bug(516)

GROUPS = [f"group-{index}" for index in range(8)]
StaticJoinRequest = define_request(
    11, 5, {"group": String(), "session_timeout_ms": Int32, "rebalance_timeout_ms": Int32,
            "member_id": String(), "instance_id": String(), "protocol_type": String(),
            "protocols": Array(("name", String()), ("metadata", Bytes))},
    {"throttle_time_ms": Int32, "error_code": Int16, "generation": Int32, "protocol": String(),
     "leader_id": String(), "member_id": String()})


def test_generation_stays_during_takeovers(start_fault_cluster, connect_client):
    def restart_member(client, group):
        join = client.call_api(
            StaticJoinRequest(group, 45_000, 60_000, "", "instance", "consumer", [("range", b"")]))
        if join.error_code == 0:
            generations.add(join.generation)
            client.call_api(SyncGroupRequest[1](group, join.generation, join.member_id, []))

    cluster = start_fault_cluster(partition_count=1)
    connect_client(cluster, 1).find_coordinator(GROUPS[0])
    generations = set()
    with contextlib.ExitStack() as members:
        for group in GROUPS:
            members.enter_context(repeat_in_background(
                functools.partial(restart_member, connect_client(cluster, 1), group), 0.001))
        wait_until(lambda: generations, "the first generation")
        for _ in range(3):
            upgrade_node(cluster, 1, VRLOG)
    with check_symptom():
        assert generations == {1}
