"""A roll fails no DeleteRecords."""

import contextlib
import functools

import pytest

from harness.commands import VRLOG
from harness.faults.background import repeat_in_background
from harness.faults.node_client import make_batch
from harness.faults.record_deletions import make_deletion
from harness.upgrade import upgrade_node

pytestmark = pytest.mark.bug(517)


def test_deletions_succeed_through_a_roll(start_fault_cluster, connect_client):
    def append_and_delete(client, partition):
        error, offset = client.append_batch(make_batch([b"value"]), partition=partition)
        response = client.call_api(make_deletion("events", partition, offset + 1))
        errors.update([error, response.topics[0][1][0][-1]])

    cluster = start_fault_cluster(partition_count=6)
    errors = set()
    with contextlib.ExitStack() as cleanup:
        for index in range(6):
            cleanup.enter_context(repeat_in_background(functools.partial(
                append_and_delete, connect_client(cluster, index // 2 + 1), index), 0.002))
        for node_id in cluster.node_ids * 2:
            upgrade_node(cluster, node_id, VRLOG)
    assert errors == {0}
