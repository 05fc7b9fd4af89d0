"""Boots of nodes without their own disks."""

import contextlib
import shutil

from faults.node_faults import kill_nodes
from harness.commands import wait_until
from harness.reboot import clear_machine_memory


def is_registered(cluster, node_id):
    # A node that learns of its disk's rollback restarts within its process.
    with contextlib.suppress(ConnectionError):
        return cluster.call_node(node_id, "node.status").get("is_registered")
    return False


@contextlib.contextmanager
def detach_data_directories(cluster, node_ids):
    """The block starts node_ids, whose data directories are empty.

    Once they have registered, they restart on their unchanged originals.
    """
    directories = list(map(cluster.get_data_directory, node_ids))
    cluster.run_dev("kill", *node_ids)
    clear_machine_memory(cluster, node_ids)
    for directory in directories:
        directory.rename(directory.with_name("original"))
        directory.mkdir()
    yield
    for node_id in node_ids:
        wait_until(lambda: is_registered(cluster, node_id), f"the registration of {node_id=}")
    with kill_nodes(cluster, node_ids):
        for directory in directories:
            shutil.rmtree(directory)
            directory.with_name("original").rename(directory)
