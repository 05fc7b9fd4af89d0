"""A user without rights obtains no producer ID, and blocks no upgrade."""

import socket

import pytest

from faults.node_client import InitProducerIdRequest
from faults.security import set_password
from harness.commands import VRLOG
from harness.symptoms import check_symptom
from harness.upgrade import upgrade_node
from regressions.cluster_setups import start_secure_node

CLUSTER_AUTHORIZATION_FAILED = 31


def test_user_without_rights_gets_no_producer_id(start_fault_cluster, connect_client):
    cluster = start_secure_node(start_fault_cluster)
    set_password(cluster, "nobody")
    client = connect_client(cluster, 1, "nobody")
    response = client.call_api(InitProducerIdRequest(None, 30_000))
    assert response.error_code == CLUSTER_AUTHORIZATION_FAILED


@pytest.mark.known_bug(307)
def test_bound_socket_name_blocks_no_upgrade(start_fault_cluster):
    cluster = start_fault_cluster(1, 1, 1)
    cluster.run_dev("stop", 1)
    status = cluster.get_data_directory(1).stat()
    with socket.socket(socket.AF_UNIX) as other_socket:
        # The abstract namespace has no permissions, so any user can do this.
        other_socket.bind(f"\0vrlog-upgrade-{status.st_dev}-{status.st_ino}")
        cluster.start_node(1)
        result = upgrade_node(cluster, 1, VRLOG, "--timeout=10s", expected_status=None)
    with check_symptom():
        assert result.returncode == 0, result.stderr
