"""Replicas move between real nodes under load, and no record is lost."""

from harness.commands import wait_until
from harness.load import Load


def check_records(cluster, load):
    load.wait_for_progress()
    load.finish_and_check()
    cluster.wait_for_moves()
    cluster.run_admin("cluster", "verify")


def test_each_node_is_refilled_after_its_disk_is_wiped(cluster):
    cluster.create_topic("events", 6)
    with Load(cluster, "events") as load:
        for node_id in cluster.node_ids:
            load.wait_for_progress()
            cluster.wipe_node(node_id)
            cluster.run_dev("start", node_id)
            cluster.wait_for_moves()
        check_records(cluster, load)


def test_added_nodes_replace_all_original_nodes(cluster):
    cluster.create_topic("events", 12)
    cluster.run_dev("up", "--nodes", 6)
    with Load(cluster, "events") as load:
        load.wait_for_progress()
        plan = cluster.query_admin("rebalance", "plan")
        assert plan["move_count"] == 18
        cluster.run_admin("rebalance", "start")
        wait_until(lambda: cluster.query_admin("rebalance", "status")["is_complete"], "rebalance")
        assert sum(6 in replicas for replicas in cluster.list_members("events")) == 6
        for node_id in (1, 2, 3):
            cluster.run_admin("node", "decommission", node_id)
            cluster.run_dev("stop", node_id)
        assert cluster.list_members("events") == [[4, 5, 6]] * 12
        assert sorted(cluster.wait_for_moves()["control_nodes"]) == [4, 5, 6]
        check_records(cluster, load)


def test_replica_count_partition_and_control_group_change(start_cluster):
    cluster = start_cluster(6, "--racks=6")
    cluster.create_topic("events", 6)
    with Load(cluster, "events") as load:
        for replica_count in (5, 3):
            load.wait_for_progress()
            cluster.run_admin("topic", "alter", "events", "--replicas", replica_count, "--force")
            cluster.wait_for_moves()
            assert {len(replicas) for replicas in cluster.list_members("events")} == {replica_count}
        other_nodes = sorted(set(cluster.node_ids) - set(cluster.list_members("events")[0]))
        cluster.run_admin("partition", "move", "events", 0, "--nodes",
                          ",".join(map(str, other_nodes)))
        assert cluster.list_members("events")[0] == other_nodes
        cluster.run_admin("cluster", "set-control-nodes", "--control-nodes=4,5,6", "--force")
        assert cluster.wait_for_moves()["control_nodes"] == [4, 5, 6]
        check_records(cluster, load)


def test_control_group_moves_to_fewer_racks_only_with_force(start_cluster):
    cluster = start_cluster(4, "--racks=3")
    cluster.wait_for_moves()
    command = ("cluster", "set-control-nodes", "--control-nodes=1,2,4")
    assert "fewer racks" in cluster.run_admin(*command, expected_status=1).stderr
    cluster.run_admin(*command, "--force")
    assert cluster.wait_for_status(moving_group_count=0)["control_nodes"] == [1, 2, 4]


def test_lost_node_is_rebuilt_and_a_lost_rack_needs_confirmation(start_cluster):
    cluster = start_cluster(8, "--racks=4", rereplication_delay="2s")
    cluster.create_topic("events", 8)
    with Load(cluster, "events") as load:
        load.wait_for_progress()
        cluster.run_dev("kill", 5)
        cluster.wait_for_status(live_node_count=7, unhealthy_group_count=0)
        cluster.run_dev("kill", 4, 8)
        status = cluster.wait_for_status(live_node_count=5)
        assert "loss is confirmed" in str(status["warnings"])
        cluster.run_admin("cluster", "confirm-loss", status["nodes"][3]["rack"])
        cluster.wait_for_status(unhealthy_group_count=0)
        for node_id in (4, 5, 8):
            cluster.run_admin("node", "decommission", node_id)
        check_records(cluster, load)
