import contextlib
import itertools
import subprocess

import pytest

from faults import namespaces, network
from faults.cluster import run_cluster
from faults.loop_disk import LoopDisk


@contextlib.contextmanager
def skip_on_failure(requirement):
    try:
        yield
    except (OSError, AssertionError) as error:
        pytest.skip(f"needs {requirement}: {error}")


@pytest.fixture(scope="session")
def network_privileges():
    with skip_on_failure("root, network namespaces and nftables"):
        with namespaces.enter_network_namespace():
            network.mark_connections([1])
            network.replace_chain("input", ["numgen random mod 2 0 drop"])
            subprocess.run(["true"], group=network.BASE_GROUP_ID)


@pytest.fixture(scope="session")
def mount_privileges(tmp_path_factory):
    with skip_on_failure("root, loop devices and ext4"):
        disk = LoopDisk(tmp_path_factory.mktemp("probe") / "data", 16 << 20)
        disk.mount()
        disk.unmount()


@pytest.fixture
def start_fault_cluster(tmp_path, request):
    """Takes the options of run_cluster, and creates the topic "events"."""
    indexes = itertools.count(1)

    def start(node_count=3, partition_count=6, replica_count=3, config=None, **options):
        if options.get("has_private_network"):
            request.getfixturevalue("network_privileges")
        if options.get("disk_size"):
            request.getfixturevalue("mount_privileges")
        cluster = cleanup.enter_context(
            run_cluster(tmp_path / f"cluster-{next(indexes)}", node_count, **options))
        cluster.create_topic("events", partition_count, replica_count,
                             {"segment.bytes": "1MiB", **(config or {})})
        cluster.wait_until_recovered()
        return cluster

    with contextlib.ExitStack() as cleanup:
        yield start
