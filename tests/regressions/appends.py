"""Appends to partition events/0, and checks of their order."""

import contextlib

from faults.node_client import NodeClient, make_batch
from harness.commands import wait_until
from harness.symptoms import check_symptom


def append_values(cluster, node_id, values):
    """Retries until node_id acknowledges the batch, and returns its offset."""
    def try_append():
        with NodeClient(cluster, node_id) as client:
            error, offset = client.append_batch(make_batch(values))
        return error == 0 and [offset]

    return wait_until(try_append, "an acknowledged append")[0]


def check_not_overtaken(client, later_offset):
    """The batch that client has in flight must be refused, or precede later_offset."""
    with contextlib.suppress(ConnectionError):
        error, offset = client.read_result()
        with check_symptom():
            assert error != 0 or offset < later_offset, f"{offset=} {later_offset=}"
