"""One `upgrade revert` undoes one `upgrade finalize`, also if that skipped a format."""

import pytest

from harness.releases.release_binaries import PREVIOUS_RELEASE
from harness.scenarios.formats import revert_to_format
from harness.symptoms import check_symptom

pytestmark = pytest.mark.bug(511)


@pytest.mark.parametrize("selection", [[], ["--topic", "events"]], ids=["cluster", "topic"])
def test_revert_returns_to_format_before_finalize(start_cluster, selection):
    cluster = start_cluster(1)
    cluster.create_topic("events", 1, 1)
    revert_to_format(cluster, 4)
    cluster.run_admin("upgrade", "finalize", *selection)
    cluster.run_dev("kill", 1)
    cluster.run_dev("start", 1)
    cluster.run_admin("upgrade", "revert", *selection)
    assert cluster.query_admin("upgrade", "status")["format_floor"] == 4
    cluster.run_dev("roll", "--binary", PREVIOUS_RELEASE, 1)


@pytest.mark.parametrize("topic", ["events", "__consumer_offsets"])
def test_revert_of_cluster_undoes_finalize_of_topic(start_fault_cluster, connect_client, topic):
    cluster = start_fault_cluster(1, 1, 1)
    connect_client(cluster, 1).find_coordinator("readers")
    revert_to_format(cluster, 4)
    cluster.run_admin("upgrade", "finalize", "--topic", topic)
    assert "Format version 4 is active." in cluster.run_admin("upgrade", "revert").stdout
    assert cluster.get_format_floor() == 4


@pytest.mark.known_bug(511)
def test_revert_undoes_finalize_of_older_format(start_cluster):
    cluster = start_cluster(1)
    revert_to_format(cluster, 4)
    cluster.run_admin("upgrade", "finalize", "--format-version", 6)
    cluster.run_admin("upgrade", "revert")
    format_level = cluster.query_admin("upgrade", "status")["format_level"]
    with check_symptom():
        assert format_level == 4
