"""The first SCRAM challenge does not reveal whether a user exists."""

import base64
import os
import re
import struct

from kafka.protocol.admin import SaslAuthenticateRequest, SaslHandShakeRequest

from faults.node_client import define_request
from regressions.cluster_setups import start_secure_node

SALT_SIZE = 64


class RawBytes:
    """A field without a size, for the compact encoding that kafka-python lacks."""

    encode = staticmethod(bytes)


def set_credential(client):
    """Gives the user "ann" a SCRAM-SHA-256 credential through AlterUserScramCredentials."""
    body = (b"\0\1\2\4ann" + struct.pack(">biB", 1, 4096, SALT_SIZE + 1) + os.urandom(SALT_SIZE)
            + bytes([33]) + os.urandom(32) + b"\0\0")
    client.call_api(define_request(51, 0, {"body": RawBytes}, {})(body))


def fetch_salt_size(client, user_name):
    client.call_api(SaslHandShakeRequest[1]("SCRAM-SHA-256"))
    response = client.call_api(SaslAuthenticateRequest[0](f"n,,n={user_name},r=nonce".encode()))
    return len(base64.b64decode(re.search(rb",s=([^,]+)", response.sasl_auth_bytes)[1]))


def test_unknown_users_get_salt_sizes_of_existing_ones(start_fault_cluster, connect_client):
    cluster = start_secure_node(start_fault_cluster)
    set_credential(connect_client(cluster, 1))
    assert fetch_salt_size(connect_client(cluster, 1, None), "ann") == SALT_SIZE
    decoy_sizes = {fetch_salt_size(connect_client(cluster, 1, None), f"unknown-{index}")
                   for index in range(50)}
    assert SALT_SIZE in decoy_sizes
