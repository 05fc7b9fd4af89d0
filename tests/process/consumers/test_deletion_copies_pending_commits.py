"""The copy of a deleted group has the commits that were in flight before the deletion."""

import pytest
from kafka.protocol.admin import DeleteGroupsRequest

pytestmark = pytest.mark.bug(104)

PARTITION_COUNT = 8


def test_acknowledged_commit_is_in_the_group_or_its_copy(start_fault_cluster, connect_client):
    cluster = start_fault_cluster(partition_count=PARTITION_COUNT)
    admin, *consumers = (connect_client(cluster, 1) for _ in range(PARTITION_COUNT + 1))
    for group in (f"group-{index}" for index in range(10)):
        for partition, consumer in enumerate(consumers):
            consumer.commit_offsets(group, {partition: 10})
        for partition, consumer in enumerate(consumers):
            consumer.send_commit(group, {partition: 20})
        admin.call_api(DeleteGroupsRequest[0]([group]))
        for partition, consumer in enumerate(consumers):
            if consumer.read_commit_error() == 0:
                assert (0, 20) in [admin.fetch_committed_offset(name, partition=partition)
                                   for name in (group, f"@deleted:{group}")]
