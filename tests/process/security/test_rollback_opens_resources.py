"""Release 1.5.0 ignores acl.restrict.anonymous, and a rollback must not open a closed topic."""

import pytest

from harness.commands import wait_until
from harness.faults.security import set_password
from harness.releases.release_binaries import OLDEST_FORMAT
from harness.scenarios.formats import revert_to_format

TOPIC = "orders"
SETTING = "acl.restrict.anonymous"


def is_denied(cluster):
    result = cluster.run_client("consume", TOPIC, expected_status=None)
    return "TopicAuthorizationFailed" in result.stderr


def create_restricted_topic(cluster):
    cluster.create_topic(TOPIC, 1, 1)
    set_password(cluster, "ann")
    cluster.run_admin("user", "grant", "ann", "read", "--name", TOPIC)
    wait_until(lambda: is_denied(cluster), "the denial of a client without SASL")


@pytest.mark.bug(3940)
def test_restriction_blocks_a_revert(start_cluster):
    cluster = start_cluster(1)
    create_restricted_topic(cluster)
    revert_to_format(cluster, 8)
    result = cluster.run_admin("upgrade", "revert", expected_status=1)
    assert "acl.restrict.anonymous=false" in result.stderr
    assert cluster.query_admin("upgrade", "status")["format_level"] == 8
    cluster.run_admin("cluster", "alter", "--config=acl.restrict.anonymous=false")
    assert cluster.query_admin("upgrade", "revert")["format_version"] == OLDEST_FORMAT


@pytest.mark.bug(3941)
def test_no_restriction_exists_below_format_8(start_cluster):
    cluster = start_cluster(1)
    revert_to_format(cluster, OLDEST_FORMAT)
    assert cluster.query_admin("cluster", "settings")["config"][SETTING] == "false"
    result = cluster.run_admin("cluster", "alter", f"--config={SETTING}=true", expected_status=1)
    assert "vrlog upgrade finalize" in result.stderr
    cluster.run_admin("upgrade", "finalize")
    cluster.run_admin("cluster", "alter", f"--config={SETTING}=true")
    create_restricted_topic(cluster)
