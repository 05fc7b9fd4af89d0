"""A large batch without idempotence that a node forwards over a slow link is acknowledged."""

import pytest

from harness.faults.gray_failures import limit_link
from harness.faults.namespace_cluster import run_namespace_cluster
from harness.faults.node_client import NodeClient, make_batch
from harness.filler import make_filler_bytes
from harness.scenarios.formats import revert_to_format
from harness.symptoms import check_symptom

pytestmark = pytest.mark.bug(459)


@pytest.mark.parametrize("format_version", [
    7, pytest.param(6, marks=pytest.mark.known_bug(459))])
def test_forwarded_batch_commits_at_10_mbit(tmp_path, format_version):
    def try_append():
        with NodeClient(cluster, backup_id) as client:
            return client.append_batch(make_batch([make_filler_bytes(1_000_000)]))[0] == 0

    with run_namespace_cluster(tmp_path, 3, {"profile": "small"}) as cluster:
        cluster.create_topic("events")
        cluster.wait_until_recovered()
        revert_to_format(cluster, format_version)
        backup_id = cluster.get_primary("events") % 3 + 1
        with limit_link(cluster, backup_id), check_symptom():
            assert any(try_append() for _ in range(5))
