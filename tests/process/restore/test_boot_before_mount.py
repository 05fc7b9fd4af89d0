"""A boot before the disks are mounted does not make them count as restored."""

import pytest

from harness.commands import run_command
from harness.faults.namespaces import enter_mount_namespace
from harness.faults.node_faults import kill_nodes

pytestmark = pytest.mark.bug(439)


def test_node_does_not_format_the_mount_point_of_an_optional_mount(start_fault_cluster, tmp_path):
    enter_mount_namespace()
    cluster = start_fault_cluster(partition_count=1)
    directory = cluster.get_data_directory(1)
    table_path = tmp_path / "fstab"
    table_path.write_text(f"/dev/absent {directory} ext4 defaults,nofail 0 2\n")
    with kill_nodes(cluster, [1]):
        original = directory.rename(directory.with_name("original"))
        directory.mkdir()
        run_command("mount", "--bind", table_path, "/etc/fstab")
        try:
            result = cluster.run_dev("start", 1, expected_status=1)
        finally:
            run_command("umount", "/etc/fstab")
        assert "is not mounted" in result.stderr
        assert not list(directory.iterdir())
        original.rename(directory)
    cluster.wait_until_recovered()
