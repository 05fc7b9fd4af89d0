"""Only a user who may write to a topic obtains a producer ID."""

import pytest

from faults.node_client import InitProducerIdRequest
from faults.security import set_password
from harness.symptoms import check_symptom
from regressions.cluster_setups import start_secure_node

CLUSTER_AUTHORIZATION_FAILED = 31


@pytest.mark.known_bug(307)
def test_user_without_rights_gets_no_producer_id(start_fault_cluster, connect_client):
    cluster = start_secure_node(start_fault_cluster)
    set_password(cluster, "nobody")
    client = connect_client(cluster, 1, "nobody")
    response = client.call_api(InitProducerIdRequest(None, 30_000))
    with check_symptom():
        assert response.error_code == CLUSTER_AUTHORIZATION_FAILED
