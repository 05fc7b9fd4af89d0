"""A block-level copy of node 1's disk boots on another machine."""


import pytest

from harness.commands import VRLOG, run_command, wait_until
from harness.faults import node_faults
from harness.faults.data_loss import REFUSED_STATUS
from harness.faults.loop_disk import DISK_SIZE
from harness.faults.produce_connection import append_record
from harness.scenarios.cloned_disks import clone_node_1


@pytest.fixture
def cluster(start_fault_cluster):
    cluster = start_fault_cluster(partition_count=1, disk_size=DISK_SIZE, digest_interval=None,
                                  request_hold_timeout="2s")
    cluster.produce_lines("events", ["first"])
    return cluster


def test_clone_of_a_running_node_exits(cluster):
    with clone_node_1(cluster) as clone:
        run_command(VRLOG, "node", "start", "--config", clone.get_node_directory(1) / "node.toml",
                    expected_status=REFUSED_STATUS, timeout=60)
    cluster.wait_until_recovered()
    cluster.produce_lines("events", ["second"])
    assert cluster.consume_lines("events") == ["first", "second"]


@pytest.mark.parametrize("outage", [node_faults.pause_nodes, node_faults.kill_nodes])
def test_replaced_original_forms_no_majority_with_a_lagging_member(cluster, outage):
    with outage(cluster, [1]), clone_node_1(cluster) as clone:
        clone.start_node(1)
        wait_until(lambda: "event=control_session_started" in clone.read_log(1), "a registration")
        wait_until(lambda: cluster.call_node(2, "cluster.status").get("is_healthy"), "recovery")
        version = clone.call_node(1, "node.status")["metadata_version"]
        wait_until(lambda: cluster.call_node(3, "node.status")["metadata_version"] >= version,
                   "the registration on node 3")
        cluster.run_dev("kill", 3)
        wait_until(lambda: append_record(cluster, 2, b"second") == 0, "an acknowledgement")
        cluster.run_dev("kill", 2)
    cluster.start_node(3)
    assert append_record(cluster, 3) != 0
    wait_until(lambda: "event=process_restarting" in cluster.read_log(1), "the detection")
    cluster.start_node(2)
    cluster.wait_until_recovered()
    assert "second" in cluster.consume_lines("events")


def test_node_that_changes_its_address_is_not_taken_for_a_copy(cluster):
    config_path = cluster.get_node_directory(1) / "node.toml"
    config = config_path.read_text()
    for port in (cluster.base_port + 50, cluster.base_port + 51, cluster.base_port + 1):
        with node_faults.kill_nodes(cluster, [1]):
            config_path.write_text(config.replace(f'address = "{cluster.get_peer_address(1)}"',
                                                  f'address = "127.0.0.1:{port}"'))
        cluster.wait_until_recovered()
        wait_until(lambda: cluster.call_node(1, "node.status")["is_registered"], "a registration")
    assert "event=process_restarting" not in cluster.read_log(1)
