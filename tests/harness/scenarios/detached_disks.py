"""Boots of nodes without their own disks."""

import contextlib
import shutil

from harness.commands import wait_until
from harness.reboot import clear_machine_memory


def is_registered(cluster, node_id):
    # A node that learns of its disk's rollback restarts within its process.
    with contextlib.suppress(ConnectionError):
        return cluster.call_node(node_id, "node.status").get("is_registered")
    return False


def wait_for_registration(cluster, node_id):
    wait_until(lambda: is_registered(cluster, node_id), f"the registration of {node_id=}")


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
        wait_for_registration(cluster, node_id)
    cluster.run_dev("kill", *node_ids)
    # Until a node learns that its disk is retired, it can complete a view change with another of
    # node_ids. Each therefore registers first while the others are down.
    for node_id, directory in zip(node_ids, directories):
        shutil.rmtree(directory)
        directory.with_name("original").rename(directory)
        cluster.start_node(node_id)
        wait_for_registration(cluster, node_id)
        cluster.run_dev("kill", node_id)
    cluster.start_nodes(node_ids)
