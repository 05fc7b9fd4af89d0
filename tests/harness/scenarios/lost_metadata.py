"""The loss of a node's metadata file."""

from harness.commands import wait_until
from harness.faults.node_client import NodeClient, make_batch

PARTITION_COUNT = 6


def check_appends_without_metadata_file(cluster):
    """Node 2 loses the file, and node 1, the only control member, is down."""
    def try_append(partition):
        with NodeClient(cluster, 3, timeout=30) as client:
            return client.append_batch(make_batch([b"value"]), partition=partition)[0] == 0

    cluster.run_admin("cluster", "set-control-nodes", "--control-nodes=1", "--force")
    cluster.wait_until_recovered()
    cluster.call_node(3, "cluster.sync_metadata")
    cluster.run_dev("kill", 1, 2)
    (cluster.get_data_directory(2) / "metadata.frame").unlink()
    cluster.start_node(2)
    for partition in range(PARTITION_COUNT):
        wait_until(lambda: try_append(partition), f"an append to {partition=}")
