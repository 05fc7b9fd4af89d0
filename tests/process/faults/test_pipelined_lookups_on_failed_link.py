"""librdkafka sends one ListOffsets for each partition, without waiting for the responses."""

import time

import pytest
from kafka.protocol.offset import OffsetRequest

from harness.commands import wait_until
from harness.faults.network import add_reverse_links, drop_packets
from harness.symptoms import check_symptom

REQUEST_COUNT = 6


@pytest.mark.bug(4980)
@pytest.mark.known_bug(4980)
def test_pipelined_lookups_wait_concurrently(start_fault_cluster, connect_client):
    # The only replica cannot hand over to a node that both others reach.
    cluster = start_fault_cluster(3, 1, 1, has_private_network=True, request_hold_timeout="1s")
    cluster.run_admin("partition", "move", "events", 0, "--nodes", "2")
    wait_until(lambda: cluster.get_primary("events") == 2, "the primary on node 2")
    client = connect_client(cluster, 3)
    request = OffsetRequest[1](-1, [("events", [(0, -1)])])
    wait_until(lambda: client.call_api(request).topics[0][1][0][1] == 0, "a forwarded lookup")

    with drop_packets(cluster, add_reverse_links([(2, 3)])):
        start_time = time.monotonic()
        for _ in range(REQUEST_COUNT):
            client.send_request(request)
        for _ in range(REQUEST_COUNT):
            client.read_response()
        duration = time.monotonic() - start_time
    with check_symptom():
        assert duration < REQUEST_COUNT / 2
