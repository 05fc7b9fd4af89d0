"""A node that is restored after a power loss resets the connections that its clients still hold."""

import select
import socket

import pytest

from harness.commands import wait_until
from harness.faults.backups import Backup
from harness.faults.namespace_cluster import run_namespace_cluster
from harness.symptoms import check_symptom

pytestmark = pytest.mark.bug(416)


@pytest.mark.parametrize("is_restored", [
    False, pytest.param(True, marks=pytest.mark.known_bug(416))])
def test_idle_connection_is_reset(tmp_path, is_restored):
    with run_namespace_cluster(tmp_path, 3, {"profile": "small"}) as cluster:
        cluster.run_dev("stop", 1)
        backup = Backup(cluster.get_data_directory(1), "replace")
        cluster.start_nodes([1])
        host, port = cluster.get_kafka_address(1).split(":")
        with socket.create_connection((host, int(port))) as connection:
            path = cluster.get_data_directory(1) / "client-endpoints"
            client_host, client_port = connection.getsockname()
            endpoint = client_port.to_bytes(2, "big") + socket.inet_aton(client_host)
            wait_until(lambda: path.exists() and endpoint in path.read_bytes(), "the endpoint")
            with cluster.power_off_nodes([1]):
                if is_restored:
                    backup.restore_data()
            with check_symptom():
                assert select.select([connection], [], [], 15)[0], "no reset"
