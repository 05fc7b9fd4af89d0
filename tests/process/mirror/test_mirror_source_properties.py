"""--from-config overrides no option, and both clients of the source follow its TLS properties."""

import socket
import ssl
import subprocess

import pytest

from harness.commands import VRLOG, run_command
from harness.mirroring import (TOPIC, create_certificate, create_server_context, get_refusal,
                               read_commits, read_values, run_mirror, write_properties)
from harness.mock_kafka import MockLog


@pytest.mark.bug(2202)
@pytest.mark.parametrize("name", ["bootstrap.servers", "metadata.broker.list"])
def test_from_selects_the_source(kafka, source, target, tmp_path, name):
    kafka.topics[TOPIC] = [log := MockLog()]
    log.append_values([b"staging"])
    source.create_topic(TOPIC, 1, 1)
    source.produce_lines(TOPIC, ["production"])
    run_mirror(source, target, *write_properties(tmp_path, f"{name}={kafka.bootstrap}"))
    assert read_values(target) == [(0, b"production")]


@pytest.mark.bug(2202)
@pytest.mark.parametrize("line, cause", [
    ("security.protocol=SASL_PLAINTEXT", "contradicts --from-tls-ca-file"),
    ("enable.ssl.certificate.verification=false", "contradicts --from-tls-ca-file"),
    ("ssl.ca.pem=text", "contradicts --from-tls-ca-file"),
    ("security.protocol=ssl", "contradicts --from-user"),
    ("sasl.mechanisms=OAUTHBEARER", "contradicts --from-user"),
    ("test.mock.num.brokers=1", "contradicts --from"),
    ("topic.auto.offset.reset=latest", "needs auto.offset.reset=error"),
    ("metadata.broker.list=127.0.0.1:1", "is set twice")])
def test_contradicting_property_is_refused(base_port, tmp_path, line, cause):
    (password_file := tmp_path / "password").write_text("password")
    address = f"127.0.0.1:{base_port}"
    message = run_command(
        VRLOG, "mirror", "--from", address, "--bootstrap", address, "--admin", address, "--topic",
        TOPIC, "--timeout=1s", "--from-user=mirror", "--from-password-file", password_file,
        "--from-tls-ca-file", create_certificate(tmp_path)[0],
        *write_properties(tmp_path, f"bootstrap.servers={address}", line), expected_status=1).stderr
    assert "source.properties:2: " in message and cause in message


@pytest.mark.bug(4201)
@pytest.mark.parametrize("variant", ["directory", "no verification", "client certificate"])
def test_topic_id_and_groups_are_read_over_tls(kafka, target, tmp_path, variant):
    (authorities := tmp_path / "authorities").mkdir()
    certificate, key = create_certificate(tmp_path)
    (authorities / "ca.pem").write_text(certificate.read_text())
    run_command("openssl", "rehash", authorities)
    kafka.tls_context = create_server_context(certificate, key)
    lines = {"directory": [f"ssl.ca.location={authorities}"],
             "no verification": ["enable.ssl.certificate.verification=false"],
             "client certificate": [f"ssl.ca.location={certificate}", f"ssl.key.location={key}",
                                    f"ssl.certificate.location={certificate}"]}[variant]
    if variant == "client certificate":
        kafka.tls_context.load_verify_locations(certificate)
        kafka.tls_context.verify_mode = ssl.CERT_REQUIRED
    options = write_properties(tmp_path, "security.protocol=SSL", *lines,
                               "ssl.endpoint.identification.algorithm=none")
    kafka.topics[TOPIC] = [log := MockLog()]
    log.append_values([b"first"])
    run_mirror(kafka, target, *options)
    # Only the topic ID now identifies the source.
    log.start_offset = 1
    log.append_values([b"second"])
    kafka.commits = {"billing": {0: 2}}
    run_mirror(kafka, target, *options)
    assert read_values(target) == [(0, b"first"), (1, b"second")]
    assert read_commits(target, "billing") == {0: 2}


@pytest.mark.bug(4201)
def test_untrusted_source_is_refused(kafka, target, tmp_path):
    (other_directory := tmp_path / "other").mkdir()
    kafka.tls_context = create_server_context(*create_certificate(tmp_path))
    result = run_command(VRLOG, "group", "list", "--bootstrap", kafka.bootstrap, "--tls-ca-file",
                         create_certificate(other_directory)[0], expected_status=1)
    assert "invalid certificate" in result.stderr
    assert "certificate" in get_refusal(kafka, target, "--timeout=1s",
                                        *write_properties(tmp_path, "security.protocol=SSL"))


@pytest.mark.bug(4201)
@pytest.mark.parametrize("host, expected_name", [("localhost", "localhost"), ("127.0.0.1", None)])
def test_client_sends_the_server_name(base_port, tmp_path, host, expected_name):
    certificate, key = create_certificate(tmp_path)
    context = create_server_context(certificate, key)
    names = []
    context.sni_callback = lambda _socket, name, _context: names.append(name)
    command = [VRLOG, "consume", TOPIC, "--bootstrap", f"{host}:{base_port}", "--tls-ca-file",
               certificate]
    with socket.create_server(("127.0.0.1", base_port)) as listener:
        listener.settimeout(60)
        with subprocess.Popen(command) as client:
            try:
                context.wrap_socket(listener.accept()[0], server_side=True).close()
            finally:
                client.kill()
    assert names == [expected_name]
