"""`user revoke` succeeds only if the user loses the right."""

import pytest

from harness.faults.security import set_password
from harness.scenarios.cluster_setups import start_secure_node
from harness.symptoms import check_symptom

pytestmark = pytest.mark.bug(301)


@pytest.mark.parametrize("prefix_grant", [
    ("User:*", "read", "--prefix", "eve"),
    ("analyst", "read", "--resource", "cluster", "--prefix", "")], ids=["all_users", "cluster"])
def test_successful_revoke_ends_access(start_fault_cluster, connect_client, prefix_grant):
    cluster = start_secure_node(start_fault_cluster)
    set_password(cluster, "analyst")
    exact_grant = ("analyst", "read", "--name", "events")
    for grant in (prefix_grant, exact_grant):
        cluster.run_admin("user", "grant", *grant)
    revocation = cluster.run_admin("user", "revoke", *exact_grant, expected_status=None)
    client = connect_client(cluster, 1, "analyst")
    client.send_fetch({0: 0})
    fetch_error = client.read_fetch()[0].error
    with check_symptom():
        assert revocation.returncode != 0 or fetch_error != 0
