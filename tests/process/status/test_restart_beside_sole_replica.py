"""`cluster status` says what a restart makes unavailable."""

import pytest

from harness.symptoms import check_symptom


@pytest.mark.known_bug(2223)
@pytest.mark.bug(2223)
def test_safe_restart_names_partitions_with_one_replica(cluster):
    cluster.create_topic("scratch", 3, replica_count=1)
    cluster.wait_for_status(is_restart_safe=True)
    text = cluster.run_admin("cluster", "status").stdout
    with check_symptom():
        assert "scratch" in text or "one replica" in text
