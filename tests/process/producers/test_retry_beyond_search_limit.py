"""A retry of a stored batch gets no fatal error, however much was appended since."""

import pytest

from harness.scenarios.late_retries import check_late_retry

pytestmark = pytest.mark.bug(207)


def test_retry_at_200_mib_returns_original_offset(start_fault_cluster, connect_client):
    cluster = start_fault_cluster(1, 1, 1, config={"segment.bytes": "256MiB"})
    check_late_retry(cluster, connect_client(cluster, 1), distance_mib=200)
