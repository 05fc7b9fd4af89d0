"""Changes of leader epochs, and the requests that carry them."""

from kafka.protocol.fetch import FetchRequest

from harness.commands import wait_until

NOT_LEADER_OR_FOLLOWER = 6
FENCED_LEADER_EPOCH = 74


def fetch_partition(client, offset, leader_epoch):
    """Returns the error code and the batches."""
    def try_fetch():
        fields = client.call_api(request).topics[0][1][0]
        return fields[1] != NOT_LEADER_OR_FOLLOWER and (fields[1], fields[-1])

    request = FetchRequest[9](-1, 100, 1, 1 << 20, 0, 0, -1,
                              [("events", [(0, leader_epoch, offset, -1, 1 << 20)])], [])
    return wait_until(try_fetch, "a response of the primary")
