"""After a rollback, a client can go on with the request versions that it has negotiated."""

import pytest
from kafka.protocol.admin import ApiVersionRequest

from harness.commands import VRLOG
from harness.releases.release_binaries import get_binary
from harness.scenarios.formats import revert_to_format

pytestmark = pytest.mark.bug(502)

# ApiVersions of version 3, with the software name "n" and the software version "1".
NAMED_NEGOTIATION = bytes.fromhex("00000010 0012 0003 00000000 ffff 00 026e 0231 00")
KEYS_ADDED_IN_1_4 = {29, 30, 31, 35, 43, 47, 48, 49, 50, 51}


def fetch_max_versions(client):
    return {key: max_version
            for key, _, max_version in client.call_api(ApiVersionRequest[0]()).api_versions}


@pytest.mark.parametrize("release, missing_keys", [
    ("1.2.4", KEYS_ADDED_IN_1_4), ("1.3.0", KEYS_ADDED_IN_1_4), ("1.4.0", set())])
def test_connection_keeps_its_versions(start_cluster, connect_client, release, missing_keys):
    """missing_keys are the API keys of which the release serves no version."""
    cluster = start_cluster(3, "--binary", get_binary(release))
    cluster.run_dev("roll", "--binary", VRLOG, 1)
    client = connect_client(cluster, 1)
    negotiated_versions = fetch_max_versions(client)
    cluster.run_dev("roll", "--binary", get_binary(release), 1)
    versions = fetch_max_versions(client)
    assert negotiated_versions.keys() - versions.keys() == missing_keys
    assert versions.items() <= negotiated_versions.items()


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
    cluster.run_dev("roll", "--binary", get_binary("1.3.0"), 1)
    assert earlier_client.reader.read(1) == b""
    assert fetch_max_versions(later_client)
