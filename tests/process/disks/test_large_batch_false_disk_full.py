"""A batch that only format 5 stores causes no KAFKA_STORAGE_ERROR while the format changes."""

import contextlib

import pytest

from harness.faults.background import repeat_in_background
from harness.faults.node_client import NodeClient, make_batch
from harness.faults.produce_connection import KAFKA_STORAGE_ERROR
from harness.scenarios.formats import revert_to_format
from harness.symptoms import check_symptom

pytestmark = pytest.mark.bug(226)


def test_format_change_reports_no_full_disk(start_fault_cluster):
    def append_batch(batch):
        with contextlib.suppress(ConnectionError), NodeClient(cluster, 1) as client:
            errors.add(client.append_batch(batch)[0])

    cluster = start_fault_cluster(
        1, 1, 1, config={"max.message.bytes": "8MiB", "retention.bytes": "32MiB"}, shard_count=1,
        profile="default")
    revert_to_format(cluster, 5)
    errors = set()
    large_batch = make_batch([bytes(8_200_000)])
    with repeat_in_background(lambda: append_batch(large_batch), 0.05):
        for _ in range(4):
            revert_to_format(cluster, 4)
            cluster.run_admin("upgrade", "finalize", "--format-version", 5)
            with check_symptom():
                assert KAFKA_STORAGE_ERROR not in errors
