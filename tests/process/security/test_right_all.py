"""An ACL for ALL is stored whole, and a revert stores its parts."""

import pytest
from kafka.protocol.admin import CreateAclsRequest, DeleteAclsRequest

from harness.releases.release_binaries import PREVIOUS_FORMAT, PREVIOUS_RELEASE
from harness.scenarios.cluster_setups import start_secure_node
from harness.scenarios.formats import restart_with_binary, revert_to_format

pytestmark = pytest.mark.bug(3204)

TOPIC, LITERAL, ALL, READ, ALLOW = 2, 3, 2, 3, 3


def make_acl(operation):
    return TOPIC, "payroll", LITERAL, "User:ann", "*", operation, ALLOW


def create_acl(client, operation):
    response = client.call_api(CreateAclsRequest[1]([make_acl(operation)]))
    assert [error for error, _ in response.creation_responses] == [0]


def delete_acl(client, operation):
    """Returns the error of each match."""
    [(_, _, matches)] = client.call_api(
        DeleteAclsRequest[1]([make_acl(operation)])).filter_responses
    return [match[0] for match in matches]


def list_rights(cluster):
    return {f"{'deny ' * grant.get('deny', False)}{grant['right']} {grant['resource']}"
            for user in cluster.query_admin("user", "list")["users"] if user["name"] == "ann"
            for grant in user["grants"]}


def test_removal_of_all_changes_no_other_acl(start_fault_cluster, connect_client):
    cluster = start_secure_node(start_fault_cluster)
    client = connect_client(cluster, 1)
    create_acl(client, ALL)
    create_acl(client, READ)
    assert delete_acl(client, ALL) == [0]
    assert delete_acl(client, ALL) == []
    assert list_rights(cluster) == {"read topic"}


def test_all_is_removed_after_a_revert_and_a_finalize(start_fault_cluster, connect_client):
    cluster = start_secure_node(start_fault_cluster)
    create_acl(connect_client(cluster, 1), ALL)
    revert_to_format(cluster, PREVIOUS_FORMAT)
    cluster.run_admin("upgrade", "finalize")
    assert delete_acl(connect_client(cluster, 1), ALL) == [0] * 6
    assert list_rights(cluster) == set()


def test_previous_release_has_the_rights_after_a_revert(start_fault_cluster):
    def grant_all(resource, **arguments):
        return cluster.call_node(1, "user.grant", name="ann", create_user=True, resource=resource,
                                 rights=["all"], **arguments)

    cluster = start_fault_cluster(1, 1, 1)
    grant_all("cluster")
    reason = cluster.run_admin("upgrade", "revert", expected_status=1).stderr
    assert 'the right all of user "ann" on the cluster' in reason
    for resource in ("topic", "group", "transactional_id"):
        grant_all(resource)
    grant_all("group", prefix="secret", deny=True)
    revert_to_format(cluster, PREVIOUS_FORMAT)
    assert "upgrade finalize" in str(grant_all("group", prefix="other", deny=True)["error"])
    restart_with_binary(cluster, PREVIOUS_RELEASE)
    assert list_rights(cluster) == {
        "read topic", "write topic", "administer topic", "read group", "administer group",
        "write transactional_id", "describe cluster", "administer cluster",
        "deny read group", "deny administer group", "deny describe group"}
