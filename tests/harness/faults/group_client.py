"""Replaces the only member of a consumer group, and then commits as the old and the new member.

Stock consumers never commit for a generation that they have left, so it sends the requests itself.
"""

import contextlib
import random
from typing import Any

from kafka.protocol.commit import GroupCoordinatorRequest, OffsetCommitRequest
from kafka.protocol.group import JoinGroupRequest, SyncGroupRequest

from harness.faults.client_context import ClientContext, split_partition
from harness.faults.history import GroupJoin, MemberCommit
from harness.faults.produce_connection import KafkaConnection

REQUEST_TIMEOUT_SECONDS = 3
SESSION_TIMEOUT_MS = 10_000
REBALANCE_TIMEOUT_MS = 300


def run_group_member(context: ClientContext, client: str) -> None:
    def call_random_node(request: Any) -> Any:
        with KafkaConnection(generator.choice(context.bootstrap.split(",")),
                             REQUEST_TIMEOUT_SECONDS, context.tls_context) as connection:
            connection.send_request(request)
            return connection.read_response()

    def try_commit(member: Any) -> bool:
        response = call_random_node(OffsetCommitRequest[2](
            client, member.generation_id, member.member_id, -1, [(topic, [(index, 0, "")])]))
        return bool(response.topics[0][1][0][1] == 0)

    generator = random.Random(context.seed)
    partition = context.partitions[0]
    topic, index = split_partition(partition)
    members: list[Any] = []
    # A group with neither members nor offsets is deleted, and its generations restart.
    has_offsets = False
    while not context.stop_event.wait(0.1):
        with contextlib.suppress(OSError):
            call_random_node(GroupCoordinatorRequest[0](client))
            join = call_random_node(JoinGroupRequest[1](
                client, SESSION_TIMEOUT_MS, REBALANCE_TIMEOUT_MS, "", "consumer", [("range", b"")]))
            if join.error_code == 0:
                members = [*members[-1:], join]
                if has_offsets:
                    context.history.write_event(GroupJoin(partition, client, join.generation_id))
                call_random_node(SyncGroupRequest[0](client, join.generation_id, join.member_id,
                                                     [(join.member_id, b"")]))
            for member in filter(try_commit, members):
                has_offsets = True
                context.history.write_event(MemberCommit(partition, client, member.generation_id))
