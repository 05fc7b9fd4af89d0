"""After a rollback, a client can go on with the request versions that it has negotiated."""

import pytest
from kafka.protocol.admin import ApiVersionRequest

from harness.commands import VRLOG
from harness.releases.release_binaries import OLDEST_FORMAT, OLDEST_RELEASE
from harness.scenarios.formats import revert_to_format

pytestmark = pytest.mark.bug(502)

# ApiVersions of version 3, with the software name "n" and the software version "1".
NAMED_NEGOTIATION = bytes.fromhex("00000010 0012 0003 00000000 ffff 00 026e 0231 00")


def fetch_max_versions(client):
    return {key: max_version
            for key, _, max_version in client.call_api(ApiVersionRequest[0]()).api_versions}


@pytest.mark.parametrize("format_version", [3, 4, OLDEST_FORMAT])
def test_connection_keeps_its_versions(start_cluster, connect_client, format_version):
    cluster = start_cluster(3, "--binary", OLDEST_RELEASE)
    revert_to_format(cluster, format_version)
    cluster.run_dev("roll", "--binary", VRLOG, 1)
    client = connect_client(cluster, 1)
    negotiated_versions = fetch_max_versions(client)
    cluster.run_dev("roll", "--binary", OLDEST_RELEASE, 1)
    versions = fetch_max_versions(client)
    assert versions == negotiated_versions


def test_rollback_closes_connection_from_before_revert(start_cluster, connect_client):
    def negotiate_versions():
        client = connect_client(cluster, 1, timeout=10)
        client.socket.sendall(NAMED_NEGOTIATION)
        client.reader.read(int.from_bytes(client.reader.read(4)))
        return client

    cluster = start_cluster(3)
    earlier_client = negotiate_versions()
    revert_to_format(cluster, 4)
    later_client = negotiate_versions()
    cluster.run_dev("roll", "--binary", OLDEST_RELEASE, 1)
    assert earlier_client.reader.read(1) == b""
    assert fetch_max_versions(later_client)
