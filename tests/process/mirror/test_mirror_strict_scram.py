"""The mirror logs in to a source that checks the SCRAM nonce as Kafka 4 does."""

import base64
import hashlib
import hmac
import threading

import pytest
from kafka.protocol.admin import SaslAuthenticateRequest, SaslHandShakeRequest

from harness.mirroring import (TOPIC, create_certificate, create_server_context, get_refusal,
                               read_values, run_mirror)
from harness.mock_kafka import MockLog

pytestmark = pytest.mark.bug(4222)

SASL_AUTHENTICATION_FAILED = 58
PASSWORD, SALT, ITERATION_COUNT = b"test-password", b"salt", 4096


def compute_hmac(key, message):
    return hmac.digest(key, message, "sha512")


class ScramServer(threading.local):
    """The mock has a thread for each connection."""

    def authenticate_user(self, request):
        if request.sasl_auth_bytes.startswith(b"n,,"):
            first_message = request.sasl_auth_bytes[3:]
            self.nonce = first_message.split(b",r=")[1] + b"server"
            challenge = b"r=%s,s=%s,i=%d" % (self.nonce, base64.b64encode(SALT), ITERATION_COUNT)
            self.transcript = first_message + b"," + challenge
            return 0, None, challenge
        final_message, proof = request.sasl_auth_bytes.split(b",p=")
        transcript = self.transcript + b"," + final_message
        secret = hashlib.pbkdf2_hmac("sha512", PASSWORD, SALT, ITERATION_COUNT)
        client_key = compute_hmac(secret, b"Client Key")
        signature = compute_hmac(hashlib.sha512(client_key).digest(), transcript)
        if (final_message.split(b",r=")[1] != self.nonce
                or base64.b64decode(proof) != bytes(a ^ b for a, b in zip(client_key, signature))):
            return SASL_AUTHENTICATION_FAILED, "invalid credentials", b""
        server_signature = compute_hmac(compute_hmac(secret, b"Server Key"), transcript)
        return 0, None, b"v=" + base64.b64encode(server_signature)


@pytest.fixture
def kafka(kafka):
    kafka.handlers[SaslHandShakeRequest[1]] = lambda _: (0, ["SCRAM-SHA-512"])
    kafka.handlers[SaslAuthenticateRequest[0]] = ScramServer().authenticate_user
    kafka.topics[TOPIC] = [MockLog()]
    return kafka


def write_credentials(directory, password):
    (path := directory / "password").write_bytes(password)
    return ["--from-user=mirror", "--from-password-file", path, "--skip-groups"]


@pytest.mark.parametrize("uses_tls", [False, True])
def test_records_are_copied(kafka, target, tmp_path, uses_tls):
    values = [bytes([index]) * 500_000 for index in range(4)]
    kafka.topics[TOPIC][0].append_values(values)
    options = write_credentials(tmp_path, PASSWORD)
    if uses_tls:
        certificate, key = create_certificate(tmp_path)
        kafka.tls_context = create_server_context(certificate, key)
        options += ["--from-tls-ca-file", certificate]
    run_mirror(kafka, target, "--timeout=10s", *options)
    assert read_values(target) == list(enumerate(values))


def test_wrong_password_is_named(kafka, target, tmp_path):
    options = write_credentials(tmp_path, b"wrong")
    assert "invalid credentials" in get_refusal(kafka, target, "--timeout=1s", *options)
