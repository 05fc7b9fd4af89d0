"""A `node upgrade` that turns on TLS closes the connections without it."""

import contextlib

import pytest
from kafka.protocol.metadata import MetadataRequest

from harness.commands import VRLOG
from harness.faults.produce_connection import KafkaConnection
from harness.faults.security import USER_NAME
from harness.scenarios.node_config import set_node_setting
from harness.upgrade import upgrade_node

pytestmark = pytest.mark.bug(315)


def test_plaintext_connection_ends_with_takeover(start_fault_cluster):
    cluster = start_fault_cluster(partition_count=1, is_secure=True,
                                  kafka_security_protocol="SASL_PLAINTEXT")
    response = None
    with KafkaConnection(cluster.get_kafka_address(1), timeout=120) as connection:
        connection.authenticate_user(USER_NAME)
        set_node_setting(cluster, 1, "kafka_security_protocol", "SASL_SSL")
        upgrade_node(cluster, 1, VRLOG)
        with contextlib.suppress(ConnectionError):
            connection.send_request(MetadataRequest[1](["events"]))
            response = connection.read_response()
    assert response is None
