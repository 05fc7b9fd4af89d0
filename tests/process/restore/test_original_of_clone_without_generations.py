"""A node that has lost its *.frame files forms no majority with the original of a cloned disk."""

import operator
import shutil
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.commands import VRLOG, wait_until
from harness.faults.damage import damage_directory
from harness.faults.loop_disk import DISK_SIZE
from harness.faults.network import add_reverse_links, drop_packets
from harness.faults.node_faults import kill_nodes
from harness.releases.release_binaries import PREVIOUS_RELEASE
from harness.scenarios.appends import append_values, check_offset_not_reused
from harness.scenarios.cloned_disks import clone_node_1
from harness.scenarios.formats import revert_to_format

pytestmark = pytest.mark.bug(110)


@pytest.mark.parametrize("is_attested, format_version", [
    (False, None), (True, None), (False, 3), (True, 3)])
def test_original_does_not_reuse_offset_of_clone(start_fault_cluster, is_attested, format_version):
    cluster = start_fault_cluster(partition_count=1, disk_size=DISK_SIZE, digest_interval=None)
    if format_version:
        cluster.run_admin("upgrade", "revert", "--format-version", format_version)
        cluster.wait_until_recovered()
    with kill_nodes(cluster, [1]), clone_node_1(cluster) as clone:
        clone.start_node(1)
        wait_until(lambda: "event=control_session_started" in clone.read_log(1), "a registration")
        wait_until(lambda: cluster.call_node(2, "cluster.status").get("is_healthy"), "recovery")
        cluster.run_dev("kill", 3)
        offset = append_values(cluster, 2, [b"acknowledged"])
        cluster.run_dev("kill", 2)
    damage_directory(cluster.get_data_directory(3), "metadata_deleted", None)
    cluster.start_node(3)
    with ThreadPoolExecutor() as executor:
        # The append must be waiting, because the control group detects the original soon after.
        if is_attested:
            executor.submit(cluster.run_admin, "node", "attest-disk", 3, node_id=3)
        check_offset_not_reused(cluster, 1, offset)


def test_attestation_is_refused_until_the_other_members_have_reported(start_fault_cluster):
    cluster = start_fault_cluster(partition_count=1)
    cluster.produce_lines("events", ["value"])
    cluster.verify_replicas()
    cluster.run_dev("stop", 3)
    cluster.run_dev("kill", 2)
    (cluster.get_data_directory(3) / "peer-generations.frame").unlink()
    cluster.start_node(3)
    wait_until((cluster.get_data_directory(3) / "peer-generations.frame").exists, "a new file")

    def attest_node_3():
        return cluster.call_node(3, "node.attest_disk", node_ids=[3])

    cluster.run_dev("kill", 3)
    cluster.start_node(3)
    wait_until(lambda: "the copies of nodes [2]" in str(attest_node_3()), "the refusal", 20)
    cluster.start_node(2)
    cluster.wait_until_recovered()
    wait_until(lambda: attest_node_3()["attested_nodes"], "the attestation")


@pytest.mark.parametrize("peer_binary, format_version", [
    (VRLOG, None), (PREVIOUS_RELEASE, None), (PREVIOUS_RELEASE, 3)],
    ids=["current", "previous", "previous-at-format-3"])
def test_member_of_five_learns_of_the_clone_from_its_peers(start_fault_cluster, peer_binary,
                                                           format_version):
    cluster = start_fault_cluster(6, 1, 5, disk_size=DISK_SIZE, digest_interval=None,
                                  has_private_network=True, binary=peer_binary)
    if format_version:
        revert_to_format(cluster, format_version)
    if peer_binary != VRLOG:
        cluster.run_dev("roll", "--binary", VRLOG, 3)
    cluster.run_admin("cluster", "set-control-nodes", "--control-nodes=6", "--force")
    cluster.run_admin("partition", "move", "events", 0, "--nodes", "2,1,3,4,5")
    cluster.wait_until_recovered()

    def wait_until_in_view(node_id):
        def has_log():
            return any(replica["role"] in ("primary", "backup") and replica["end_offset"] > offset
                       for replica in cluster.list_replicas(node_id, "events"))

        wait_until(has_log, f"the log on {node_id=}")

    def read_generations():
        return [(cluster.get_data_directory(node_id) / "peer-generations.frame").read_bytes()
                for node_id in (2, 3, 4)]

    # Without the control group, the clone cannot register. Node 5 never hears it.
    cluster.run_dev("kill", 1, 5, 6)
    with clone_node_1(cluster) as clone:
        # Peers connect only to the registered address.
        shutil.copy(cluster.get_node_directory(1) / "node.toml", clone.get_node_directory(1))
        offset = append_values(cluster, 2, [b"first"])
        old_generations = read_generations()
        clone.start_node(1)
        wait_until_in_view(1)
        # The clone needs all three peers for its proof, and each first stores its generation.
        wait_until(lambda: all(map(operator.ne, read_generations(), old_generations)),
                   "the clone's generation on nodes 2 to 4")
        offset = append_values(cluster, 2, [b"after the proof"])
        for node_id in (3, 4, 1):
            wait_until_in_view(node_id)
        with kill_nodes(cluster, [3]):
            offset = append_values(cluster, 2, [b"second"])
            clone.run_dev("kill", 1)
            (cluster.get_data_directory(3) / "peer-generations.frame").unlink()
            cluster.start_node(5)
        for node_id in (3, 5):
            wait_until_in_view(node_id)
        cluster.run_dev("kill", 3, 5)
        clone.start_node(1)
        offset = append_values(cluster, 2, [b"acknowledged"])
        cluster.run_dev("kill", 2, 4)
    # Node 3 would soon tell the original that it is one.
    with drop_packets(cluster, add_reverse_links([(1, 3)])):
        cluster.start_nodes([1, 3, 5])
        check_offset_not_reused(cluster, 5, offset)
    wait_until(lambda: "event=process_restarting" in cluster.read_log(1), "the detection")


def test_member_of_five_without_the_file_rejoins_during_a_roll(start_fault_cluster):
    cluster = start_fault_cluster(5, 1, 5, binary=PREVIOUS_RELEASE)
    append_values(cluster, 2, [b"first"])
    cluster.verify_replicas()
    cluster.run_dev("stop", 3)
    (cluster.get_data_directory(3) / "peer-generations.frame").unlink()
    cluster.run_dev("start", "--binary", VRLOG, 3)
    cluster.run_dev("roll", "--binary", VRLOG, 1, 2, 4)
    cluster.wait_until_recovered()
    assert "event=peer_generations_merged" in cluster.read_log(3)
    assert append_values(cluster, 3, [b"second"]) > 0


def test_node_that_started_empty_below_format_4_restarts(start_fault_cluster):
    cluster = start_fault_cluster(partition_count=1, binary=PREVIOUS_RELEASE)
    revert_to_format(cluster, 3)
    cluster.wipe_node(1)
    cluster.run_dev("start", "--binary", VRLOG, 1)
    append_values(cluster, 2, [b"first"])
    cluster.wait_until_recovered()
    cluster.run_dev("stop", 3)
    cluster.run_dev("kill", 1)
    cluster.start_node(1)
    assert "peer-generations.frame is missing" not in cluster.read_log(1)
    append_values(cluster, 2, [b"second"])
