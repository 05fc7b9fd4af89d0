"""The Debian package and `cmake --install`. Nothing is installed outside a temporary directory."""

import os
import re
import tempfile
from pathlib import Path

import pytest

from harness.commands import BUILD_DIRECTORY, SOURCE_DIRECTORY, copy_as_new_build, run_command


@pytest.fixture(scope="module")
def package(tmp_path_factory):
    directory = tmp_path_factory.mktemp("package")
    run_command(SOURCE_DIRECTORY / "packaging/build_package.sh", BUILD_DIRECTORY, directory)
    (path,) = directory.glob("vrlog_*_*.deb")
    return path


def run_dpkg(root, *arguments):
    (root / "var/lib/dpkg").mkdir(parents=True, exist_ok=True)
    run_command("dpkg", "--root", root, "--log", root / "dpkg.log",
                "--force-script-chrootless,not-root,depends,bad-path", *arguments)


def build_second_package(package, directory):
    run_command("dpkg-deb", "--raw-extract", package, directory)
    copy_as_new_build(directory / "usr/lib/vrlog/vrlog", directory / "usr/lib/vrlog/vrlog")
    control_path = directory / "DEBIAN/control"
    control_path.write_text(re.sub(r"Version: .*", r"\g<0>+1", control_path.read_text()))
    run_command("dpkg-deb", "--build", "-Znone", directory)
    return directory.with_suffix(".deb")


def test_package_has_a_hardened_unit_and_a_manual(package, tmp_path):
    run_command("dpkg-deb", "--extract", package, tmp_path)
    unit = tmp_path / "usr/lib/systemd/system/vrlog.service"
    result = run_command("systemd-analyze", "security", "--offline=true", "--threshold=20", unit)
    assert "vrlog.service:" not in result.stderr
    assert "RestartPreventExitStatus=78" in unit.read_text()
    manual = run_command("man", "--warnings", "-l", tmp_path / "usr/share/man/man1/vrlog.1.gz")
    assert "vrlog node upgrade" in manual.stdout and "troff" not in manual.stderr
    assert (tmp_path / "usr/share/bash-completion/completions/vrlog").exists()
    run_command(tmp_path / "usr/bin/vrlog", "version")


@pytest.mark.bug(5217)
def test_package_has_the_pages_that_its_configuration_names(package, tmp_path):
    run_command("dpkg-deb", "--extract", package, tmp_path)
    text = (SOURCE_DIRECTORY / "packaging/node.toml").read_text()
    paths = re.findall(r"usr/share/doc/\S+\.md", text)
    assert paths and [path for path in paths if not (tmp_path / path).exists()] == []


def test_only_node_upgrade_changes_the_binary_that_boots(package, start_cluster, tmp_path):
    def restart_through_link():
        cluster.run_dev("kill", 1)
        cluster.run_dev("up", "--binary", link)
        return cluster.get_running_binary(1)

    root = tmp_path / "root"
    command, link = root / "usr/bin/vrlog", root / "var/lib/vrlog/vrlog"
    run_dpkg(root, "--install", package)
    first_release = command.resolve()
    cluster = start_cluster(1, "--binary", link, binary_link=link,
                            data_directory=root / "var/lib/vrlog/data")
    cluster.create_topic("events", replica_count=1)
    cluster.produce_lines("events", ["a"])

    run_dpkg(root, "--install", build_second_package(package, tmp_path / "second"))
    second_release = command.resolve()
    assert cluster.get_running_binary(1) == first_release != second_release
    assert restart_through_link() == first_release

    upgrade = [command, "node", "upgrade", "--config", cluster.get_node_directory(1) / "node.toml"]
    run_command(*upgrade, "--binary", command)
    run_dpkg(root, "--install", package)
    assert restart_through_link() == second_release
    run_command(*upgrade, "--binary", first_release)
    assert restart_through_link() == first_release
    assert cluster.consume_lines("events") == ["a"]

    cluster.run_dev("down")
    run_dpkg(root, "--purge", "vrlog")
    assert not first_release.exists() and any((root / "var/lib/vrlog/data").iterdir())


def test_upgrade_creates_no_data_directory_while_volume_is_not_mounted(package, tmp_path):
    root = tmp_path / "root"
    state_directory = root / "var/lib/vrlog"
    run_dpkg(root, "--install", package)
    state_directory.rename(tmp_path / "volume")
    state_directory.mkdir()
    run_dpkg(root, "--install", package)
    assert not list(state_directory.iterdir())


def test_installed_binaries_run_the_main_job_as_an_unprivileged_user(base_port):
    def run_installed(name, *arguments):
        run_command(prefix / "bin" / name, *arguments, cwd=prefix, **user)

    user = {"user": 65534, "group": 65534, "extra_groups": []} if os.geteuid() == 0 else {}
    with tempfile.TemporaryDirectory() as directory:
        prefix = Path(directory)
        run_command("cmake", "--install", BUILD_DIRECTORY, "--prefix", prefix)
        os.chown(prefix, user.get("user", -1), -1)
        try:
            run_installed("vrlog", "dev", "up", "--dir=cluster", "--base-port", base_port,
                          "--set=profile=small")
            run_installed("vrlog", "topic", "create", "a", f"--admin=127.0.0.1:{base_port + 2}")
            run_installed("vrlog", "dev", "roll", "--dir=cluster", "--binary=lib/vrlog/vrlog")
            run_installed("vrlog-bench", "run", f"--bootstrap=127.0.0.1:{base_port}", "--topic=a",
                          "--rate=1000", "--duration=1s")
        finally:
            run_installed("vrlog", "dev", "kill", "--dir=cluster", 1, 2, 3)
