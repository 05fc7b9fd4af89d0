"""Metadata lists no member with an empty disk as in sync."""

import contextlib
import time

import pytest
from kafka.protocol.metadata import MetadataRequest

pytestmark = pytest.mark.bug(223)


def test_wiped_member_is_not_in_isr(start_fault_cluster, connect_client):
    cluster = start_fault_cluster(partition_count=1)
    cluster.wipe_node(3)
    cluster.produce_lines("events", ["value"])
    cluster.run_dev("kill", 1, 2)
    cluster.start_nodes([1, 3])
    for _ in range(12):
        time.sleep(0.25)
        with contextlib.suppress(ConnectionError):
            topics = connect_client(cluster, 1).call_api(MetadataRequest[1](["events"])).topics
            assert 3 not in [node_id for *_, isr in topics[0][-1] for node_id in isr]
