"""`cluster recover-metadata` recovers the cluster settings that changed after the backup."""

import pytest

from harness.scenarios.restored_groups import back_up_nodes
from harness.scenarios.restores import fork_metadata
from harness.symptoms import check_symptom

pytestmark = pytest.mark.bug(233)


def test_later_cluster_setting_is_recovered(start_fault_cluster):
    cluster = start_fault_cluster(4, 1, rack_count=3)
    backups = back_up_nodes(cluster, [1, 2, 3], "replace")
    cluster.run_admin("cluster", "alter", "--config", "num.partitions=7", node_id=4)
    with fork_metadata(cluster, backups):
        pass
    config = cluster.call_node(1, "cluster.settings")["config"]
    with check_symptom():
        assert config["num.partitions"] == "7"
