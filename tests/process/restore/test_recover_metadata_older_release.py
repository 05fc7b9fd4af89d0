"""`cluster recover-metadata` refuses metadata that the control nodes' release cannot read."""

import pytest

from harness.commands import VRLOG
from harness.releases.release_binaries import OLDEST_RELEASE
from harness.scenarios.crashes import check_no_crash
from harness.scenarios.restored_groups import back_up_nodes, wait_for_status_text
from harness.scenarios.restores import confirm_restores

pytestmark = pytest.mark.bug(428)

CONTROL_IDS = [1, 2, 3]


def test_offer_to_older_control_nodes_is_refused(start_fault_cluster):
    cluster = start_fault_cluster(4, 1, rack_count=3, binary=OLDEST_RELEASE)
    cluster.run_admin("topic", "delete", "events")
    backups = back_up_nodes(cluster, CONTROL_IDS, "replace")
    cluster.run_dev("roll", "--binary", VRLOG)
    cluster.run_admin("upgrade", "finalize")
    cluster.run_admin("quota", "set", "--client-id=bulk", "--producer-byte-rate=1MiB", node_id=4)
    cluster.run_dev("kill", *CONTROL_IDS)
    for backup in backups:
        backup.restore_data()
    cluster.run_dev("start", "--binary", OLDEST_RELEASE, *CONTROL_IDS)
    confirm_restores(cluster, CONTROL_IDS)
    wait_for_status_text(cluster, "cluster recover-metadata")
    result = cluster.run_admin("cluster", "recover-metadata", "--timeout=5s", node_id=4,
                               expected_status=None)
    check_no_crash(cluster)
    assert result.returncode != 0
