"""After `cluster recover-metadata`, no topic has a format above the format floor."""

import pytest

from harness.scenarios.formats import revert_to_format
from harness.scenarios.restored_groups import back_up_nodes
from harness.scenarios.restores import fork_metadata
from harness.symptoms import check_symptom

pytestmark = pytest.mark.bug(232)


def test_format_floor_covers_topic_of_restored_history(start_fault_cluster):
    cluster = start_fault_cluster(4, 1, rack_count=3)
    revert_to_format(cluster, 5)
    backups = back_up_nodes(cluster, [1, 2, 3], "replace")
    revert_to_format(cluster, 4)
    with fork_metadata(cluster, backups):
        cluster.create_topic("new")
    status = cluster.query_admin("upgrade", "status")
    with check_symptom():
        assert max(topic["format_version"] for topic in status["topics"]) <= status["format_floor"]
