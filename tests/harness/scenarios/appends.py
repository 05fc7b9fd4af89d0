"""Appends to the topic "events" and deletions from it, and checks of their results."""

import contextlib

from harness.commands import wait_until
from harness.faults.node_client import NodeClient, make_batch
from harness.faults.record_deletions import make_deletion
from harness.symptoms import check_symptom


def append_values(cluster, node_id, values, client_id=None):
    """Retries until node_id acknowledges the batch, and returns its offset."""
    def try_append():
        with NodeClient(cluster, node_id, client_id=client_id) as client:
            # A close is the refusal of a batch that may have been overtaken.
            with contextlib.suppress(ConnectionError):
                error, offset = client.append_batch(make_batch(values))
                return error == 0 and [offset]
        return None

    return wait_until(try_append, "an acknowledged append")[0]


def check_not_overtaken(client, later_offset):
    """The batch that client has in flight must be refused, or precede later_offset."""
    with contextlib.suppress(ConnectionError):
        error, offset = client.read_result()
        with check_symptom():
            assert error != 0 or offset < later_offset, f"{offset=} {later_offset=}"


def check_offset_not_reused(cluster, node_id, acknowledged_offset):
    """Two appends through node_id must fail, or get later offsets."""
    for _ in range(2):
        with contextlib.suppress(ConnectionError), NodeClient(cluster, node_id) as client:
            error, offset = client.append_batch(make_batch([b"later"]))
            with check_symptom():
                assert error != 0 or offset > acknowledged_offset, f"{offset=} is reused"


def delete_records(client, end_offset, partition=0):
    request = make_deletion("events", partition, end_offset)
    wait_until(lambda: client.call_api(request).topics[0][1][0][-1] == 0, "the deletion")
