"""A batch that takes longer than failure_timeout to reach the backups is acknowledged."""

import pytest

from harness.faults.gray_failures import limit_link
from harness.faults.namespace_cluster import run_namespace_cluster
from harness.faults.produce_connection import append_record
from harness.filler import make_filler_bytes
from harness.symptoms import check_symptom

pytestmark = pytest.mark.bug(432)


def test_batch_of_1_mb_commits_at_10_mbit(tmp_path):
    with run_namespace_cluster(tmp_path, 3, {"profile": "small"}) as cluster:
        cluster.create_topic("events")
        cluster.wait_until_recovered()
        primary_id = cluster.get_primary("events")
        with limit_link(cluster, primary_id):
            error = append_record(cluster, primary_id, make_filler_bytes(1_000_000))
    with check_symptom():
        assert error == 0
