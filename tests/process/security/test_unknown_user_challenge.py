"""The first SCRAM challenge does not reveal whether a user exists."""

import base64
import os
import re
import struct

import pytest
from kafka.protocol.admin import SaslAuthenticateRequest, SaslHandShakeRequest

from harness.faults.node_client import define_request
from harness.scenarios.cluster_setups import start_secure_node
from harness.scenarios.scram_challenges import RawBytes

pytestmark = pytest.mark.bug(304)

SALT_SIZE = 64


def set_credential(client, salt):
    """Gives the user "ann" a SCRAM-SHA-256 credential through AlterUserScramCredentials."""
    body = (b"\0\1\2\4ann" + struct.pack(">biB", 1, 4096, len(salt) + 1) + salt
            + bytes([33]) + os.urandom(32) + b"\0\0")
    client.call_api(define_request(51, 0, {"body": RawBytes}, {})(body))


def fetch_salt(client, user_name, mechanism="SCRAM-SHA-256"):
    client.call_api(SaslHandShakeRequest[1](mechanism))
    response = client.call_api(SaslAuthenticateRequest[0](f"n,,n={user_name},r=nonce".encode()))
    return base64.b64decode(re.search(rb",s=([^,]+)", response.sasl_auth_bytes)[1])


def test_unknown_users_get_salt_sizes_of_existing_ones(start_fault_cluster, connect_client):
    cluster = start_secure_node(start_fault_cluster)
    set_credential(connect_client(cluster, 1), os.urandom(SALT_SIZE))
    assert len(fetch_salt(connect_client(cluster, 1, None), "ann")) == SALT_SIZE
    decoy_sizes = {len(fetch_salt(connect_client(cluster, 1, None), f"unknown-{index}"))
                   for index in range(50)}
    assert SALT_SIZE in decoy_sizes


def test_both_mechanisms_together_reveal_no_name(start_fault_cluster, connect_client):
    cluster = start_secure_node(start_fault_cluster)
    java_salt = b"1" + b"z" * 25
    set_credential(connect_client(cluster, 1), java_salt)
    sizes = set()
    for name in ["ann", *(f"unknown-{index}" for index in range(50))]:
        salts = [fetch_salt(connect_client(cluster, 1, None), name, f"SCRAM-SHA-{bit_count}")
                 for bit_count in (256, 512)]
        assert len(salts[0]) == len(salts[1])
        assert all(salt.startswith(b"1") for salt in salts if len(salt) == len(java_salt))
        sizes.add(len(salts[0]))
    assert len(sizes) == 2
