"""A password or a certificate that was replaced gives no access without a report."""

import os
import shutil
import struct

import pytest
from kafka.protocol.types import Int8, Int16, Int32

from harness.commands import VRLOG, run_command, wait_until
from harness.faults.node_client import define_request
from harness.faults.security import set_password
from harness.scenarios.scram_challenges import RawBytes

pytestmark = pytest.mark.bug(306)

SHA_256, SHA_512 = 1, 2
UNACCEPTABLE_CREDENTIAL = 93
AlterCredentialsRequest = define_request(
    51, 0, {"body": RawBytes},
    {"tag_count": Int8, "throttle_time_ms": Int32, "result_count": Int8, "name": Int32,
     "error_code": Int16})


def replace_credential(client, mechanism, salt_size=64):
    """Sets a credential of the user "ann", and returns the error code."""
    key_size = 32 * mechanism
    body = (b"\0\1\2\4ann" + struct.pack(">biB", mechanism, 4096, salt_size + 1)
            + os.urandom(salt_size) + bytes([key_size + 1]) + os.urandom(key_size) + b"\0\0")
    return client.call_api(AlterCredentialsRequest(body)).error_code


@pytest.mark.parametrize("first, second", [(SHA_256, SHA_512), (SHA_512, SHA_256)])
def test_replacement_fails_while_old_password_is_valid(start_fault_cluster, connect_client, first,
                                                       second):
    cluster = start_fault_cluster(1, 1, 1)
    set_password(cluster, "ann")
    client = connect_client(cluster, 1)
    assert replace_credential(client, first) == UNACCEPTABLE_CREDENTIAL
    # This succeeds only if the first credential has changed.
    assert replace_credential(client, second) == 0
    assert replace_credential(client, first) == 0


def test_client_with_parameters_of_user_set_replaces_credentials(start_fault_cluster,
                                                                 connect_client):
    client = connect_client(start_fault_cluster(1, 1, 1), 1)
    for mechanism in (SHA_256, SHA_512) * 2:
        assert replace_credential(client, mechanism, salt_size=24) == 0


def run_cert(cluster, *arguments, **options):
    return run_command(VRLOG, "cert", *arguments, "--dir", cluster.tls_directory, **options)


def test_revoked_key_is_refused_with_every_certificate(start_fault_cluster):
    def is_first_certificate_accepted():
        """The context keeps the first certificate and its key."""
        try:
            return "users" in cluster.call_node(1, "user.list")
        except OSError:
            return False

    cluster = start_fault_cluster(1, 1, 1, is_secure=True)
    assert is_first_certificate_accepted()
    run_cert(cluster, "admin")
    run_cert(cluster, "revoke", cluster.tls_directory / "admin.crt")
    wait_until(lambda: not is_first_certificate_accepted(), "the refusal")
    run_cert(cluster, "admin")
    cluster.run_admin("user", "list")
    assert not is_first_certificate_accepted()
    refusal = run_cert(cluster, "revoke", cluster.tls_directory / "ca.crt", expected_status=None)
    assert refusal.returncode != 0 and "of a CA" in refusal.stderr


def test_revoked_node_loses_its_connections(start_fault_cluster, tmp_path):
    def get_state():
        nodes = cluster.query_admin("cluster", "status", node_id=1, expected_status=None)["nodes"]
        return next(node["liveness"] for node in nodes if node["node_id"] == 3)

    cluster = start_fault_cluster(partition_count=1, is_secure=True)
    # Node 3 never learns of its revocation.
    config_path = cluster.get_node_directory(3) / "node.toml"
    old_authority = shutil.copy(cluster.tls_directory / "ca.crt", tmp_path / "old-ca.crt")
    config_path.write_text(config_path.read_text().replace("../tls/ca.crt", str(old_authority)))
    cluster.run_dev("stop", 3)
    cluster.start_node(3)
    cluster.wait_until_recovered()
    run_cert(cluster, "revoke", cluster.tls_directory / "node-3.crt")
    wait_until(lambda: get_state() == "down", "the disconnection")
    run_cert(cluster, "node", 3)
    wait_until(lambda: get_state() == "up", "the connection with the new key")
