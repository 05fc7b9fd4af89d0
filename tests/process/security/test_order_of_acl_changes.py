"""An ACL request gives no user a right that it lacks both before and after the request."""

import pytest
from kafka.protocol.admin import CreateAclsRequest, DeleteAclsRequest

from harness.scenarios.audit_log import find_log_lines
from harness.scenarios.cluster_setups import start_secure_node

pytestmark = pytest.mark.bug(320)

INVALID_REQUEST = 42
TOPIC, LITERAL, PREFIXED, READ, DENY, ALLOW = 2, 3, 4, 3, 2, 3


def make_acl(permission, name, user="analyst", pattern_type=LITERAL, host="*"):
    return TOPIC, name, pattern_type, f"User:{user}", host, READ, permission


def create_acls(client, acls):
    return [error for error, _ in client.call_api(CreateAclsRequest[1](acls)).creation_responses]


def list_logged_permissions(cluster, action):
    return [DENY if "DENY" in line else ALLOW
            for line in find_log_lines(cluster, "event=kafka_change", f" {action}=")]


@pytest.mark.parametrize("allowed_user", ["analyst", "*"])
def test_denial_is_created_first(start_fault_cluster, connect_client, allowed_user):
    cluster = start_secure_node(start_fault_cluster)
    acls = [make_acl(DENY, "payroll"), make_acl(ALLOW, "*", allowed_user)]
    assert create_acls(connect_client(cluster, 1), acls) == [0, 0]
    assert list_logged_permissions(cluster, "grant") == [DENY, ALLOW]


def test_denial_is_deleted_last(start_fault_cluster, connect_client):
    cluster = start_secure_node(start_fault_cluster)
    client = connect_client(cluster, 1)
    acls = [make_acl(ALLOW, "payroll"), make_acl(DENY, "pay", pattern_type=PREFIXED)]
    assert create_acls(client, acls) == [0, 0]
    results = client.call_api(DeleteAclsRequest[1](acls)).filter_responses
    assert [match[0] for _, _, matches in results for match in matches] == [0, 0]
    assert list_logged_permissions(cluster, "revoke") == [ALLOW, DENY]


def test_refused_denial_stops_the_grants_of_its_user(start_fault_cluster, connect_client):
    cluster = start_secure_node(start_fault_cluster)
    acls = [make_acl(DENY, "payroll", host="127.0.0.1"), make_acl(ALLOW, "*"),
            make_acl(ALLOW, "*", "*"), make_acl(ALLOW, "*", "other")]
    assert create_acls(connect_client(cluster, 1), acls) == [INVALID_REQUEST] * 3 + [0]
    [line] = find_log_lines(cluster, "event=kafka_change", " grant=")
    assert 'target_user="other"' in line
