"""The retry of a stored idempotent batch returns its offset after the size limit has fallen."""

import pytest

from harness.commands import wait_until
from harness.faults.node_client import make_batch
from harness.scenarios.formats import revert_to_format

pytestmark = pytest.mark.bug(250)

MESSAGE_TOO_LARGE = 10


@pytest.mark.parametrize("change", [
    ("upgrade", "revert", "--format-version", 4),
    ("topic", "alter", "events", "--config", "max.message.bytes=1MiB"),
], ids=["revert", "alter"])
def test_retry_gets_original_offset(start_fault_cluster, connect_client, change):
    def append_sequence(sequence):
        def try_append():
            result = client.append_batch(make_batch([bytes(8_200_000)], producer_id, sequence))
            return result[0] in (0, MESSAGE_TOO_LARGE) and result

        return wait_until(try_append, f"a final result for {sequence=}")

    cluster = start_fault_cluster(1, 1, 1, config={"max.message.bytes": "8MiB"}, shard_count=1,
                                  profile="default")
    revert_to_format(cluster, 5)
    client = connect_client(cluster, 1)
    producer_id = client.allocate_producer_id()
    assert append_sequence(0) == (0, 0)
    cluster.run_admin(*change)
    assert append_sequence(0) == (0, 0)
    assert append_sequence(1) == (MESSAGE_TOO_LARGE, -1)
