"""Certificates, admin roles and users, on a cluster with TLS and authentication."""

import socket
import ssl
import time

import pytest
from kafka.protocol.admin import SaslAuthenticateRequest, SaslHandShakeRequest

from harness.admin_http import create_tls_context, read_metrics, send_request
from harness.commands import VRLOG, run_command, wait_until
from harness.kafka_requests import read_response, write_request
from harness.upgrade import upgrade_node

PASSWORD = "correct horse, battery=staple"
EXPIRY_METRIC = 'vrlog_certificate_expiry_timestamp_seconds{certificate="node"}'


@pytest.fixture(scope="module")
def cluster(start_shared_cluster):
    cluster = start_shared_cluster(3, "--secure")
    run_command(VRLOG, "cert", "monitor", "--dir", cluster.tls_directory)
    return cluster


def test_certificates_verify_and_keys_are_private(tmp_path):
    run_command(VRLOG, "cert", "node", 1, "--dir", tmp_path, expected_status=1)
    run_command(VRLOG, "cert", "ca", "--dir", tmp_path)
    run_command(VRLOG, "cert", "ca", "--dir", tmp_path, expected_status=1)
    run_command(VRLOG, "cert", "admin", "../a", "--dir", tmp_path, expected_status=1)
    run_command(VRLOG, "cert", "node", 1, "--dir", tmp_path, "--host=a,DNS:b", expected_status=1)
    run_command(VRLOG, "cert", "node", 1, "--dir", tmp_path, "--host=a.example", "--host=192.0.2.1")
    run_command("openssl", "verify", "-x509_strict", "-CAfile", tmp_path / "ca.crt",
                "-verify_hostname", "a.example", "-verify_ip", "192.0.2.1", tmp_path / "node-1.crt")
    modes = {path.name: path.stat().st_mode & 0o777 for path in tmp_path.iterdir()}
    assert modes == {"ca.crt": 0o644, "ca.key": 0o600, "node-1.crt": 0o644, "node-1.key": 0o600}


def test_certificate_selects_the_admin_role(cluster, tmp_path):
    def is_allowed(certificate_file, *command):
        result = run_command(VRLOG, *command, "--admin", cluster.admin,
                             "--tls-ca-file", cluster.tls_directory / "ca.crt",
                             "--tls-certificate-file", certificate_file, expected_status=None)
        return result.returncode == 0

    run_command(VRLOG, "cert", "ca", "--dir", tmp_path)
    run_command(VRLOG, "cert", "admin", "--dir", tmp_path)
    assert is_allowed(cluster.tls_directory / "admin.crt", "upgrade", "resume")
    assert is_allowed(cluster.tls_directory / "monitor.crt", "cluster", "status")
    assert not is_allowed(cluster.tls_directory / "monitor.crt", "upgrade", "resume")
    for certificate_file in ("", cluster.tls_directory / "node-1.crt", tmp_path / "admin.crt"):
        assert not is_allowed(certificate_file, "cluster", "status")
    result = run_command(VRLOG, "cluster", "status", "--admin", cluster.admin, expected_status=1)
    assert "--tls-ca-file" in result.stderr


def test_only_health_checks_need_no_certificate(cluster):
    context = create_tls_context(cluster.tls_directory / "ca.crt")
    statuses = [send_request(cluster.get_admin_address(1), "GET", path, context)[0]
                for path in ("/health/live", "/health/ready", "/metrics", "/")]
    assert statuses == [200, 200, 403, 403]


def test_renewed_certificate_is_served_without_a_restart(cluster):
    context = create_tls_context(cluster.tls_directory / "ca.crt",
                                 cluster.tls_directory / "monitor.crt")

    def is_name_served(port):
        try:
            with socket.create_connection(("127.0.0.1", port)) as connection:
                context.wrap_socket(connection, server_hostname="renewed.example").close()
        except ssl.SSLCertVerificationError:
            return False
        return True

    ports = (cluster.get_kafka_port(1), cluster.get_kafka_port(1) + 2)
    assert not any(map(is_name_served, ports))
    run_command(VRLOG, "cert", "node", 1, "--dir", cluster.tls_directory, "--validity=2d",
                "--host=renewed.example")
    wait_until(lambda: all(map(is_name_served, ports)), "the new certificate")
    expiry_time = read_metrics(cluster.get_admin_address(1), context)[EXPIRY_METRIC]
    assert expiry_time - time.time() == pytest.approx(2 * 86400, abs=600)


@pytest.mark.parametrize("mechanism", ["SCRAM-SHA-256", "SCRAM-SHA-512"])
def test_challenge_does_not_show_whether_a_user_exists(start_cluster, mechanism):
    def request_challenge():
        with socket.create_connection(("127.0.0.1", cluster.get_kafka_port(1))) as connection:
            for request in (SaslHandShakeRequest[1](mechanism),
                            SaslAuthenticateRequest[0](b"n,,n=ann,r=nonce")):
                write_request(connection, request)
                response = read_response(connection, request)
        _, salt, iteration_count = response.sasl_auth_bytes.split(b",")
        return salt, len(salt), iteration_count

    cluster = start_cluster(1, kafka_security_protocol="SASL_PLAINTEXT")
    unknown_challenge = request_challenge()
    assert request_challenge() == unknown_challenge
    cluster.run_admin("user", "set", "ann", "--password-file=/dev/stdin", input_text=PASSWORD)
    wait_until(lambda: request_challenge() != unknown_challenge, "the new user")
    assert request_challenge()[1:] == unknown_challenge[1:]


def test_upgrade_works_once_the_socket_name_is_released(start_cluster, second_binary):
    cluster = start_cluster()
    cluster.run_dev("stop", 1)
    status = cluster.get_data_directory(1).stat()
    with socket.socket(socket.AF_UNIX) as other_socket:
        other_socket.bind(f"\0vrlog-upgrade-{status.st_dev}-{status.st_ino}")
        cluster.run_dev("start", 1)
        assert "event=upgrade_socket_name_unavailable" in cluster.read_log(1)
    upgrade_node(cluster, 1, second_binary)


def test_empty_option_value_does_not_consume_the_next_argument(cluster):
    cluster.run_admin("user", "set", "bob", "--password-file=/dev/stdin", input_text=PASSWORD)
    user = cluster.query_admin("user", "grant", "bob", "read", "--prefix=")
    cluster.run_admin("user", "delete", "bob")
    assert [grant["prefix"] for grant in user["grants"]] == [""]


def test_user_has_only_granted_rights_also_after_a_roll(cluster, tmp_path, second_binary):
    def wait_for_result(command, expected_error, password_file=tmp_path / "password"):
        def get_result():
            result = cluster.run_client(
                command, "orders.eu", "--tls-ca-file", cluster.tls_directory / "ca.crt",
                "--user=ann", "--password-file", password_file, input_text="a\n",
                expected_status=None)
            if expected_error:
                return expected_error in result.stderr
            return result.returncode == 0 and result
        return wait_until(get_result, f"{command} to end with error={expected_error}")

    (tmp_path / "password").write_text(PASSWORD + "\r\n", encoding="utf-8-sig")
    (tmp_path / "incorrect").write_text("incorrect")
    cluster.create_topic("orders.eu")
    cluster.run_admin("user", "set", "ann", "--password-file=/dev/stdin", input_text=PASSWORD)
    wait_for_result("produce", "TopicAuthorizationFailed")
    cluster.run_admin("user", "grant", "ann", "read", "write", "--prefix=orders.")
    wait_for_result("produce", None)
    wait_for_result("consume", "SaslAuthenticationFailed", tmp_path / "incorrect")

    cluster.run_dev("roll", "--binary", second_binary)
    assert wait_for_result("consume", None).stdout == "a\n"
    cluster.run_admin("user", "revoke", "ann", "read", "--prefix=orders.")
    wait_for_result("consume", "TopicAuthorizationFailed")
    users = cluster.run_admin("user", "list").stdout
    assert users.split()[4:] == ["ann", "write", "topic", "orders.*"]
    cluster.run_admin("user", "delete", "ann")
    wait_for_result("consume", "SaslAuthenticationFailed")
    run_command("grep", "-rF", PASSWORD, cluster.directory, expected_status=1)
