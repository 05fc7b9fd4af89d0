"""After `node confirm-restore`, a partition uses no leader epoch of the lost history again."""

import struct

import pytest

from harness.commands import VRLOG, wait_until
from harness.faults.backups import Backup
from harness.faults.node_faults import stop_nodes
from harness.releases.release_binaries import PREVIOUS_RELEASE
from harness.scenarios.formats import revert_to_format
from harness.scenarios.restored_groups import back_up_nodes
from harness.scenarios.restores import confirm_restores, confirm_until_recovered, restore_nodes
from harness.symptoms import check_symptom

pytestmark = pytest.mark.bug(230)

MEMBER_IDS = [4, 5, 6]
LOST_EPOCH_MARGIN = 10_000


def start_cluster(start_fault_cluster, format_version, **options):
    cluster = start_fault_cluster(6, 1, rack_count=3, primary_return_delay="1h", **options)
    revert_to_format(cluster, format_version)
    cluster.run_admin("partition", "move", "events", 0, "--nodes", "4,5,6")
    return cluster


def get_leader_epoch(cluster):
    return cluster.list_partitions("events")[0]["leader_epoch"]


def fetch_last_batch_epoch(client):
    """Unlike the status, which follows a heartbeat later, it is what consumers get."""
    def fetch_batches():
        client.send_fetch({0: 0})
        return client.read_response().topics[0][1][0][-1]

    batches = wait_until(fetch_batches, "the records")
    while batches:
        _, size, epoch = struct.unpack_from(">qii", batches)
        batches = batches[12 + size:]
    return epoch


@pytest.mark.parametrize("format_version", [6, 3])
def test_confirmed_partition_has_higher_leader_epoch(
        start_fault_cluster, connect_client, format_version):
    cluster = start_cluster(start_fault_cluster, format_version)
    backups = back_up_nodes(cluster, MEMBER_IDS, "replace")
    for _ in range(3):
        with stop_nodes(cluster, [cluster.get_primary("events")]):
            cluster.produce_lines("events", ["lost"])
        cluster.wait_until_recovered()
    lost_epoch = get_leader_epoch(cluster)
    restore_nodes(cluster, MEMBER_IDS, backups)
    confirm_restores(cluster, MEMBER_IDS)
    cluster.wait_until_recovered()
    cluster.produce_lines("events", ["new"])
    assert fetch_last_batch_epoch(connect_client(cluster, 1)) > lost_epoch


def test_lagging_member_that_was_not_restored_skips_lost_epochs(
        start_fault_cluster, connect_client):
    """Node 6 becomes the first primary, because it is the only member that is not recovering."""
    cluster = start_cluster(start_fault_cluster, 6)
    backups = back_up_nodes(cluster, [4, 5], "replace")
    cluster.run_dev("stop", 6)
    for _ in range(8):
        cluster.run_dev("kill", 4, 5)
        cluster.start_nodes([4, 5])
        wait_until(lambda: cluster.has_primary([4, 5], "events"), "a primary")
        cluster.produce_lines("events", ["lost"])
    lost_epoch = get_leader_epoch(cluster)
    restore_nodes(cluster, [4, 5], backups)
    cluster.start_node(6)
    confirm_restores(cluster, [4, 5])
    cluster.wait_until_recovered()
    cluster.produce_lines("events", ["new"])
    assert fetch_last_batch_epoch(connect_client(cluster, 1)) > lost_epoch


@pytest.mark.parametrize(("format_version", "restored_ids"),
                         [(6, [5, 4]), (3, [5, 4, 6]), (6, [4, 6, 5])], ids=str)
def test_lost_epochs_are_skipped_beside_the_previous_release(
        start_fault_cluster, connect_client, format_version, restored_ids):
    """Only node 5 runs this build. restored_ids has the order of the confirmations."""
    cluster = start_cluster(start_fault_cluster, format_version, binary=PREVIOUS_RELEASE)
    cluster.run_dev("roll", "--binary", VRLOG, 5)
    backups = back_up_nodes(cluster, restored_ids, "replace")
    cluster.produce_lines("events", ["lost"])
    restore_nodes(cluster, restored_ids, backups)
    confirm_restores(cluster, restored_ids)
    cluster.wait_until_recovered()
    cluster.produce_lines("events", ["new"])
    epoch = fetch_last_batch_epoch(connect_client(cluster, 1))
    assert epoch >= LOST_EPOCH_MARGIN


def test_old_format_is_raised_before_millions_of_epochs_are_skipped(
        start_fault_cluster, connect_client):
    cluster = start_cluster(start_fault_cluster, 3)
    old_backups = back_up_nodes(cluster, MEMBER_IDS, "replace")
    cluster.run_admin("upgrade", "finalize")
    with stop_nodes(cluster, MEMBER_IDS):
        new_backups = [Backup(cluster.get_data_directory(node_id), "replace", name="new")
                       for node_id in MEMBER_IDS]
    lost_epoch = get_leader_epoch(cluster)
    for backups in (new_backups, old_backups):
        restore_nodes(cluster, MEMBER_IDS, backups)
        wait_until(lambda: all(cluster.call_node(node_id, "node.status").get("is_registered")
                               for node_id in MEMBER_IDS), "the registrations")
        confirm_until_recovered(cluster)
        cluster.produce_lines("events", ["new"])
        epoch = fetch_last_batch_epoch(connect_client(cluster, 1))
        assert epoch > lost_epoch
        lost_epoch = epoch
        wait_until(lambda: get_leader_epoch(cluster) >= lost_epoch, "the report of the epoch")


@pytest.mark.known_bug(230)
def test_second_restore_of_a_cluster_below_format_4_has_higher_epoch(
        start_fault_cluster, connect_client):
    cluster = start_fault_cluster(1, 1, 1)
    revert_to_format(cluster, 3)
    backups = back_up_nodes(cluster, [1], "replace")
    epochs = []
    for _ in range(2):
        restore_nodes(cluster, [1], backups)
        confirm_until_recovered(cluster)
        cluster.produce_lines("events", ["new"])
        epochs.append(fetch_last_batch_epoch(connect_client(cluster, 1)))
    with check_symptom():
        assert epochs[1] > epochs[0]
