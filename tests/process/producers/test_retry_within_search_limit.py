"""A retry within the log's last 128 MiB returns the original offset."""

import pytest

from harness.scenarios.late_retries import append_mebibytes, check_late_retry

pytestmark = pytest.mark.bug(206)


def test_retry_at_120_mib_returns_original_offset(start_fault_cluster, connect_client):
    cluster = start_fault_cluster(1, 1, 1, config={"segment.bytes": "256MiB"})
    append_mebibytes(cluster, 20)
    check_late_retry(cluster, connect_client(cluster, 1), distance_mib=120)
