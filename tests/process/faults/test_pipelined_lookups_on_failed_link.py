"""librdkafka sends one ListOffsets for each partition, without waiting for the responses."""

import time

import pytest
from kafka.protocol.offset import OffsetRequest

from harness.commands import wait_until
from harness.faults.network import add_reverse_links, drop_packets
from harness.scenarios.stalled_groups import create_assigned_topic

NOT_LEADER_OR_FOLLOWER = 6
REQUEST_COUNT = 6
HOLD_SECONDS = 2


def make_lookup(partition):
    return OffsetRequest[1](-1, [("remote", [(partition, -1)])])


@pytest.mark.bug(4980)
@pytest.mark.parametrize("partition_count, is_pipelined, is_failure_detected", [
    (1, True, False), (1, True, True), (REQUEST_COUNT, True, True), (1, False, True)])
def test_lookups_share_one_timeout(start_fault_cluster, connect_client, partition_count,
                                   is_pipelined, is_failure_detected):
    def read_error():
        return client.read_response().topics[0][1][0][1]

    def look_up_offset(request):
        client.send_request(request)
        return read_error()

    # The only replica cannot hand over to a node that both others reach.
    cluster = start_fault_cluster(3, 1, 1, has_private_network=True,
                                  request_hold_timeout=f"{HOLD_SECONDS}s")
    create_assigned_topic(cluster, "remote", [[2]] * (partition_count + 1))
    client = connect_client(cluster, 3)
    requests = [make_lookup(index % partition_count) for index in range(REQUEST_COUNT)]
    other_request = make_lookup(partition_count)
    wait_until(lambda: not any(map(look_up_offset, [*requests, other_request])), "the lookups")

    with drop_packets(cluster, add_reverse_links([(2, 3)])):
        # A forwarded lookup is held at least until node 3 has noticed the failure.
        if is_failure_detected:
            assert look_up_offset(other_request) == NOT_LEADER_OR_FOLLOWER
        else:
            client.send_request(other_request)
        if is_pipelined:
            for request in requests:
                client.send_request(request)
        if not is_failure_detected:
            assert read_error() == NOT_LEADER_OR_FOLLOWER
        start_time = time.monotonic()
        errors = [read_error() if is_pipelined else look_up_offset(request) for request in requests]
        duration = time.monotonic() - start_time
    assert errors == [NOT_LEADER_OR_FOLLOWER] * REQUEST_COUNT
    assert duration < HOLD_SECONDS * REQUEST_COUNT / 2
    # Otherwise their timeout has expired behind the first lookup.
    if is_failure_detected:
        assert duration > HOLD_SECONDS / 2
    wait_until(lambda: not any(map(look_up_offset, requests)), "lookups on the restored link")
