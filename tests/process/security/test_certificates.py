"""Certificates that peers or clients would refuse."""

import time

import pytest

from harness.admin_http import create_tls_context, read_metrics
from harness.commands import VRLOG, run_command, wait_until
from harness.preload import preload_library

EXPIRY_METRIC = 'vrlog_certificate_expiry_timestamp_seconds{certificate="node"}'


def issue_certificate(directory, *arguments):
    return run_command(VRLOG, "cert", "node", 1, "--dir", directory, *arguments).stdout


def test_node_config_names_each_defect_of_a_certificate(tmp_path):
    def check_config(*arguments, authority=tmp_path):
        result = run_command(
            VRLOG, "node", "config", "--node-id=1", "--data-directory", tmp_path,
            "--tls-ca-file", authority / "ca.crt", "--tls-key-file", tmp_path / "node-1.key",
            "--tls-certificate-file", tmp_path / "node-1.crt", *arguments, expected_status=None)
        assert result.returncode == (78 if result.stderr else 0)
        return result.stderr

    run_command(VRLOG, "cert", "ca", "--dir", tmp_path)
    run_command(VRLOG, "cert", "ca", "--dir", tmp_path / "other")
    assert "node-1.crt" in check_config()
    issue_certificate(tmp_path, "--host=a.example")
    assert check_config("--kafka-advertised-address=a.example:9092") == ""
    assert "--host b.example" in check_config("--kafka-advertised-address=b.example:9092")
    assert "--host 192.0.2.1" in check_config("--admin-advertised-address=192.0.2.1:9094")
    assert "does not verify" in check_config(authority=tmp_path / "other")
    issue_certificate(tmp_path, "--validity=1s")
    assert "expired" in wait_until(check_config, "the expiry")


def test_boot_before_validity_period_can_be_repeated(start_cluster, tmp_path, monkeypatch):
    cluster = start_cluster(1, "--secure")
    cluster.run_dev("kill", 1)
    source_path = tmp_path / "later_clock.c"
    source_path.write_text(f"long time(long* now) {{ long later = {int(time.time()) + 86400}; "
                           "return now ? *now = later : later; }")
    with monkeypatch.context() as environment:
        preload_library(source_path, tmp_path, environment)
        issue_certificate(cluster.tls_directory)
    assert "not yet valid" in cluster.run_dev("start", 1, expected_status=1).stderr


def test_renewal_keeps_the_hosts(tmp_path):
    def list_hosts(*arguments):
        return set(issue_certificate(tmp_path, *arguments).split("Hosts: ")[1].strip().split(", "))

    loopback_hosts = {"localhost", "127.0.0.1", "::1"}
    hosts = {"a.example", "192.0.2.1", "2001:db8::1"}
    run_command(VRLOG, "cert", "ca", "--dir", tmp_path)
    assert list_hosts(*(f"--host={host}" for host in hosts)) == hosts | loopback_hosts
    assert list_hosts() == hosts | loopback_hosts
    assert list_hosts("--replace-hosts", "--host=b.example") == {"b.example"} | loopback_hosts


def test_running_node_keeps_its_certificate_when_the_new_one_is_foreign(start_cluster, tmp_path):
    def get_remaining_days():
        return (read_metrics(cluster.get_admin_address(1), context)[EXPIRY_METRIC]
                - time.time()) / 86400

    cluster = start_cluster(1, "--secure")
    context = create_tls_context(cluster.tls_directory / "ca.crt",
                                 cluster.tls_directory / "admin.crt")
    run_command(VRLOG, "cert", "ca", "--dir", tmp_path)
    issue_certificate(tmp_path, "--validity=5d")
    for name in ("node-1.key", "node-1.crt"):
        (tmp_path / name).replace(cluster.tls_directory / name)
    wait_until(lambda: "does not verify" in cluster.run_admin("cluster", "status").stdout,
               "the refusal")
    assert get_remaining_days() == pytest.approx(3650, abs=0.1)

    issue_certificate(cluster.tls_directory, "--validity=40d")
    wait_until(lambda: get_remaining_days() == pytest.approx(40, abs=0.1), "the reload")


def test_status_names_a_served_certificate_that_has_expired(start_cluster):
    def query_status(node_id):
        return cluster.run_admin("cluster", "status", node_id=node_id, expected_status=None)

    def is_reloaded():
        return "event=certificates_reloaded" in cluster.read_log(1)

    def serve_short_lived_certificate():
        """On a slow machine the certificate can expire before the node loads it."""
        issue_certificate(cluster.tls_directory, "--validity=6s")
        deadline = time.monotonic() + 6
        wait_until(lambda: is_reloaded() or time.monotonic() > deadline, "the reload or the expiry")
        return is_reloaded()

    cluster = start_cluster(3, "--secure")
    wait_until(serve_short_lived_certificate, "the reload")
    wait_until(lambda: "node 1: the served certificate is invalid" in query_status(2).stdout,
               "the expiry")
    assert "NOT healthy" in query_status(2).stdout
    assert "certificate has expired" in query_status(1).stderr
    issue_certificate(cluster.tls_directory)
    wait_until(lambda: "is healthy" in query_status(1).stdout, "the renewal")
