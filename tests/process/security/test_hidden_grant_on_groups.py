"""DeleteAcls for a principal also removes its grant of `write` on groups."""

import pytest
from kafka.protocol.admin import DeleteAclsRequest

from harness.scenarios.cluster_setups import start_secure_node

pytestmark = pytest.mark.bug(322)

ANY, GROUP, DESCRIBE = 1, 3, 8


def test_grant_is_deleted_as_describe(start_fault_cluster, connect_client):
    cluster = start_secure_node(start_fault_cluster)
    cluster.run_admin("user", "set", "app", "--password-file=/dev/stdin", input_text="password")
    cluster.run_admin("user", "grant", "app", "write", "--resource=group", "--prefix", "")
    request = DeleteAclsRequest[1]([(ANY, None, ANY, "User:app", None, ANY, ANY)])
    [(_, _, matches)] = connect_client(cluster, 1).call_api(request).filter_responses
    assert [(match[0], match[2], match[7]) for match in matches] == [(0, GROUP, DESCRIBE)]
    users = cluster.query_admin("user", "list")["users"]
    assert [user["grants"] for user in users if user["name"] == "app"] == [[]]
