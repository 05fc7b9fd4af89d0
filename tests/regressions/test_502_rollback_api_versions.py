"""After a rollback, a client can go on with the request versions that it has negotiated."""

import contextlib

import pytest
from kafka.protocol.admin import ApiVersionRequest

from harness.commands import VRLOG
from harness.symptoms import check_symptom
from release_binaries import get_binary


def fetch_max_versions(client):
    return {key: max_version
            for key, _, max_version in client.call_api(ApiVersionRequest[0]()).api_versions}


@pytest.mark.known_bug(502)
def test_connection_keeps_its_versions_or_closes(start_cluster, connect_client):
    cluster = start_cluster(3, "--binary", get_binary("1.3.0"))
    cluster.run_dev("roll", "--binary", VRLOG, 1)
    client = connect_client(cluster, 1)
    negotiated_versions = fetch_max_versions(client)
    cluster.run_dev("roll", "--binary", get_binary("1.3.0"), 1)
    # A client negotiates again if its idle connection was closed.
    with contextlib.suppress(ConnectionError):
        versions = fetch_max_versions(client)
        with check_symptom():
            assert versions == negotiated_versions
