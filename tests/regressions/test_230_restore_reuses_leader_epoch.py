"""After `node confirm-restore`, a partition uses no leader epoch of the lost history again."""

import pytest

from faults.node_faults import stop_nodes
from faults.test_restored_groups import back_up_nodes
from harness.symptoms import check_symptom
from regressions.formats import revert_to_format
from regressions.restores import confirm_restores, restore_nodes

MEMBER_IDS = [4, 5, 6]


@pytest.mark.parametrize("format_version", [
    6, pytest.param(3, marks=pytest.mark.known_bug(230, is_race=True))])
def test_confirmed_partition_has_higher_leader_epoch(start_fault_cluster, format_version):
    cluster = start_fault_cluster(6, 1, rack_count=3, primary_return_delay="1h")
    revert_to_format(cluster, format_version)
    cluster.run_admin("partition", "move", "events", 0, "--nodes", "4,5,6")
    backups = back_up_nodes(cluster, MEMBER_IDS, "replace")
    for _ in range(3):
        with stop_nodes(cluster, [cluster.get_primary("events")]):
            cluster.produce_lines("events", ["lost"])
        cluster.wait_until_recovered()
    lost_epoch = cluster.list_partitions("events")[0]["leader_epoch"]
    restore_nodes(cluster, MEMBER_IDS, backups)
    confirm_restores(cluster, MEMBER_IDS)
    cluster.wait_until_recovered()
    cluster.produce_lines("events", ["new"])
    leader_epoch = cluster.list_partitions("events")[0]["leader_epoch"]
    with check_symptom():
        assert leader_epoch > lost_epoch
