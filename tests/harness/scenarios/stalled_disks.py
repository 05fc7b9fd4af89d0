"""A node whose disk stalls."""

from kafka.protocol.metadata import MetadataRequest

from harness.faults.loop_disk import DISK_SIZE


def start_cluster(start_fault_cluster, **settings):
    """Node 3 leads nothing."""
    cluster = start_fault_cluster(partition_count=1, disk_size=DISK_SIZE, **settings)
    cluster.run_admin("node", "drain", 3)
    cluster.call_node(3, "cluster.sync_metadata")
    return cluster


def get_topic_error(client, name):
    return client.call_api(MetadataRequest[1]([name])).topics[0][0]
