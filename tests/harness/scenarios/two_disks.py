"""A cluster in which node 1 has two loop disks."""

import contextlib
import shutil

from harness.commands import run_command, wait_until
from harness.faults.cluster import run_cluster
from harness.faults.node_faults import kill_nodes
from harness.faults.node_volumes import mount_volumes
from harness.scenarios.volumes import set_directories


@contextlib.contextmanager
def run_two_disk_cluster(directory, disk_size, node_count=3, **settings):
    """Yields the cluster, which has no topic, and the disks."""
    with (mount_volumes(directory / "disks", disk_size) as volumes,
          run_cluster(directory / "cluster", node_count, shard_count=1, **settings) as cluster):
        disks = volumes.disks[:2]
        with kill_nodes(cluster, [1]):
            set_directories(cluster, [disk.mount_point for disk in disks])
        wait_until(lambda: cluster.list_replicas(1, "__control"), "a new control replica")
        cluster.wait_until_recovered()
        yield cluster, disks


def create_topic_on_node_1(cluster, partition_count):
    """Creates "events" with one replica."""
    response = cluster.call_node(1, "topic.create", name="events", partitions=partition_count,
                                 replicas=1, assignments=[[1]] * partition_count)
    wait_until(lambda: len(cluster.list_replicas(1, "events")) == partition_count,
               f"the replicas after {response=}")


def set_available_size(disk, available_size):
    size = shutil.disk_usage(disk.mount_point).free - available_size
    run_command("fallocate", "--length", size, disk.mount_point / "filler")


def sort_disks(cluster, disks):
    """Returns the disk with node 1's replica of "events" first."""
    replica, = wait_until(lambda: cluster.list_replicas(1, "events"), "the replica of events")
    return sorted(disks, key=lambda disk: str(disk.mount_point) != replica["data_directory"])
