"""Leaves uncommitted batches in the WALs of a cluster with a private network."""

import contextlib
import os

from harness.commands import wait_until
from harness.faults import network
from harness.faults.node_client import NodeClient, make_batch

# Seven batches fill the space for new entries, and four reach the limit of a primary.
SETTINGS = {"wal_size": "1MiB", "shard_count": 1, "has_private_network": True}
LARGE_BATCH = make_batch([os.urandom(100_000)])


def create_assigned_topic(cluster, name, assignments):
    """Returns once the first node of each partition's assignment leads it."""
    result = cluster.call_node(1, "topic.create", name=name, replicas=len(assignments[0]),
                               partitions=len(assignments), assignments=assignments)
    assert "error" not in result, result
    wait_until(lambda: [partition["leader"] for partition in cluster.list_partitions(name)]
               == [node_ids[0] for node_ids in assignments], "the preferred primaries")
    cluster.wait_until_recovered()


def count_uncommitted_entries(cluster, node_id):
    return sum(replica["head_op"] - replica["commit_op"]
               for replica in cluster.list_replicas(node_id, "bulk"))


@contextlib.contextmanager
def stall_partitions(cluster, assignments, links, batch=LARGE_BATCH):
    """Creates the topic "bulk", cuts links, and sends one batch to each partition's primary."""
    create_assigned_topic(cluster, "bulk", assignments)
    with contextlib.ExitStack() as cleanup:
        clients = [cleanup.enter_context(NodeClient(cluster, node_ids[0]))
                   for node_ids in assignments]
        cleanup.enter_context(network.drop_packets(cluster, network.add_reverse_links(links)))
        for partition, client in enumerate(clients):
            client.send_batch(batch, "bulk", partition)
        yield


def wait_for_append(cluster, node_id, topic, batch=None, partition=0):
    def try_append():
        with contextlib.suppress(OSError), NodeClient(cluster, node_id, timeout=5) as client:
            return client.append_batch(batch or make_batch([b"value"]), topic, partition)[0] == 0

    wait_until(try_append, f"an append to {topic}/{partition}")
