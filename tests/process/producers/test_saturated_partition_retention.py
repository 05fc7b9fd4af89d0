"""Retention runs while producers saturate a partition."""

import contextlib
import time

import pytest

from harness.commands import wait_until
from harness.faults.background import repeat_in_background
from harness.faults.loop_disk import DISK_SIZE
from harness.faults.node_client import NodeClient, make_batch
from harness.faults.node_faults import slow_disks
from harness.symptoms import check_symptom

pytestmark = pytest.mark.bug(443)


def test_start_offset_advances_under_saturation(start_fault_cluster):
    def append_batches():
        with contextlib.suppress(ConnectionError), NodeClient(cluster, 1) as client:
            for _ in range(5):
                client.send_batch(batch)
            for _ in range(5):
                client.read_result()

    def get_start_offset():
        return cluster.list_replicas(1, "events")[0]["start_offset"]

    batch = make_batch([bytes(1_000_000)])
    cluster = start_fault_cluster(1, 1, 1, config={"retention.bytes": "2MiB"}, shard_count=1,
                                  disk_size=DISK_SIZE, input_buffer_size="64MiB")
    with contextlib.ExitStack() as producers, slow_disks(cluster, [1]):
        for _ in range(8):
            producers.enter_context(repeat_in_background(append_batches, 0))
        time.sleep(1)
        initial_offset = get_start_offset()
        with check_symptom():
            wait_until(lambda: get_start_offset() > initial_offset, "retention", timeout=30)
