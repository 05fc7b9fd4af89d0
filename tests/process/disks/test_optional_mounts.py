"""A node with an empty data directory boots exactly if the optional mounts below it are mounted."""

import contextlib

import pytest

from harness.commands import run_command
from harness.faults.namespaces import enter_mount_namespace


@contextlib.contextmanager
def mount_path(directory, *arguments):
    run_command("mount", *arguments, directory)
    try:
        yield
    finally:
        run_command("umount", "--lazy", directory)


@contextlib.contextmanager
def replace_mount_table(tmp_path, entries):
    """Each entry is a source, a mount point and options. Only this test sees the table."""
    table_path = tmp_path / "fstab"
    table_path.write_text("".join(f"{source} {target} none {options} 0 0\n"
                                  for source, target, options in entries))
    with mount_path("/etc/fstab", "--bind", table_path):
        yield


@pytest.fixture(name="cluster")
def create_empty_node(start_cluster, tmp_path):
    enter_mount_namespace()
    cluster = start_cluster(1)
    cluster.run_dev("kill", 1)
    cluster.get_data_directory(1).rename(tmp_path / "original")
    cluster.get_data_directory(1).mkdir()
    (tmp_path / "volume/source").mkdir(parents=True)
    return cluster


@pytest.mark.parametrize("options", ["bind,nofail", "rbind,nofail", "bind,noauto"])
def test_bind_entry_must_be_mounted(cluster, tmp_path, options):
    source, directory = tmp_path / "volume/source", cluster.get_data_directory(1)
    with replace_mount_table(tmp_path, [(source, directory, options)]):
        assert f"{directory} is not mounted" in cluster.run_dev(
            "start", 1, expected_status=1).stderr
        assert not list(directory.iterdir())
        with mount_path(directory, "--rbind", source):
            cluster.run_dev("up")


def test_source_of_bind_entry_must_be_mounted(cluster, tmp_path):
    volume, directory = tmp_path / "volume", cluster.get_data_directory(1)
    entries = [("/dev/absent", volume, "nofail"), (volume / "source", directory, "bind,nofail")]
    with replace_mount_table(tmp_path, entries), mount_path(directory, "--bind", volume / "source"):
        assert f"{volume} is not mounted" in cluster.run_dev("start", 1, expected_status=1).stderr


def test_file_system_without_direct_io_is_refused_by_name(cluster):
    with mount_path(cluster.get_data_directory(1), "-t", "ramfs", "ramfs"):
        assert "O_DIRECT" in cluster.run_dev("start", 1, expected_status=78).stderr
