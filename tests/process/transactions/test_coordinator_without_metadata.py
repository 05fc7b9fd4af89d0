"""A client connects to a node that has lost its metadata, and keeps that connection."""

import contextlib

import pytest
from kafka.protocol.admin import ApiVersionRequest
from kafka.protocol.metadata import MetadataRequest

from harness.faults import data_loss, network
from harness.faults.produce_connection import KafkaConnection
from harness.symptoms import check_symptom

END_TXN_API_KEY = 26


def list_api_keys(connection):
    connection.send_request(ApiVersionRequest[0]())
    return [api_key for api_key, _, _ in connection.read_response().api_versions]


@pytest.mark.bug(4995)
@pytest.mark.parametrize("damage_kind", [
    "record_copy_deleted", pytest.param("wiped", marks=pytest.mark.known_bug(4995))])
def test_serving_connection_has_advertised_transactions(start_fault_cluster, damage_kind):
    """The node may also delay its response to ApiVersions, or close the connection."""
    cluster = start_fault_cluster(partition_count=1, has_private_network=True)
    links = network.add_reverse_links(network.make_links([3], [1, 2]))
    with contextlib.ExitStack() as cleanup, contextlib.suppress(OSError):
        with network.drop_packets(cluster, links):
            data_loss.damage_node(cluster, 3, damage_kind, None)
            connection = cleanup.enter_context(KafkaConnection(cluster.get_kafka_address(3), 10))
            api_keys = list_api_keys(connection)
        cluster.wait_until_recovered()
        connection.send_request(MetadataRequest[0](["events"]))
        connection.read_response()
        with check_symptom():
            assert END_TXN_API_KEY in api_keys
    cluster.wait_until_recovered()
    with KafkaConnection(cluster.get_kafka_address(3), 60) as connection:
        assert END_TXN_API_KEY in list_api_keys(connection)
