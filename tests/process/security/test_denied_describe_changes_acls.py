"""A denial of `describe` on the cluster overrides its grant for changes of ACLs."""

import pytest
from kafka.protocol.admin import CreateAclsRequest

from harness.faults.security import USER_NAME
from harness.scenarios.cluster_setups import start_secure_node
from harness.symptoms import check_symptom

pytestmark = pytest.mark.bug(302)

CLUSTER_AUTHORIZATION_FAILED = 31
TOPIC, LITERAL, READ, ALLOW = 2, 3, 3, 3


def test_denied_describe_refuses_create_acls(start_fault_cluster, connect_client):
    cluster = start_secure_node(start_fault_cluster)
    cluster.run_admin("user", "grant", "--deny", USER_NAME, "describe",
                      "--resource", "cluster", "--prefix", "")
    request = CreateAclsRequest[1]([(TOPIC, "events", LITERAL, "User:other", "*", READ, ALLOW)])
    [(error, _)] = connect_client(cluster, 1).call_api(request).creation_responses
    with check_symptom():
        assert error == CLUSTER_AUTHORIZATION_FAILED
